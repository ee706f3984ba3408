# A trigger that was retried after a failover ran twice

- **Found by:** an independent tester (a model), features
- **Symptom:** Two workflows completed at the new site for one request ID.
- **Cause:** The two starts had different times, and the orphan's action was buffered without a look at its request ID. Under `AllowAll`
  there was no orphan at all.
- **Fix:** A patch is an input, so the retry deduplicates it and its orphan is terminated. Manual actions under `AllowAll` now have an
  initiation input too. For a trigger from format version 2, the recent request IDs decide.
- **Test:** `ScheduleRollbackScenarioTest.triggerThatIsRetriedAtTheNewSiteRunsOnce`
- **Cost:** None.

The first fix still failed one of two runs of the tester's script: the workflow's tail arrived before the schedule's, and its activity ran
before the suspension. `StrandedStartCheck` now holds such a workflow until the schedule has reconciled (`StrandedScheduledRunTest`). After a
forced failover, a scheduled workflow therefore asks its schedule before each task, until it has completed a workflow task at the new site.
