# A batch that was repeated after a failover signaled twice

- **Found by:** an independent tester (a model), features
- **Symptom:** The batch and its signals were stranded. The client repeated the request at the new site, and each workflow got both signals.
- **Cause:** The request IDs derived from a random creation ID.
- **Fix:** The creation ID derives from the job ID, the operation and the previous run of the job ID (format version 3). The job ID alone
  was rejected: a later, deliberate reuse would have signaled nobody. For the same reason the tombstone of a batch is never reclaimed. If
  the stranded job arrives first, an equal request within 15 minutes of its end gets `ALREADY_EXISTS`, because it cannot be told from a
  deliberate reuse.
- **Test:** `BatchScenarioTest`: `strandedBatchThatIsRepeatedAtTheNewSiteSignalsOnce`,
  `repeatAfterAFailoverIsRefusedOnceTheStrandedBatchHasArrived`. `reusedJobIdSignalsAgainAlsoAfterTheTombstoneRetention` guards the reuse.
- **Cost:** One tombstone for each job ID stays until the namespace is deleted.
