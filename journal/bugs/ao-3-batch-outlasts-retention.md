# A batch that outlasted the retention skipped workflows that had continued as new

- **Found by:** an independent tester (a model)
- **Symptom:** With a retention of 3 s, a batch signaled 6 of 20 open workflows, and completed.
- **Cause:** `ChainLister` [finds a chain](batch-skips-continued-workflow.md) through the run that was open at the cutoff. Retention had deleted that run.
- **Fix:** A run that closes after the cutoff of a batch by query does not expire until that batch has read its last page, or has ended (`BatchCutoffs`). No row changes.
- **Rejected on paper:** A second pass over the newer runs cannot tell which chains the first has served. Failing the batch leaves those workflows without the operation.
- **Test:** `BatchSuccessorTest.batchThatOutlastsTheRetentionSignalsEachContinuedWorkflow` and `batchRetainsOnlyRunsThatCloseAfterItsCutoffUntilItIsStopped`
- **Cost:** Such a batch delays the expiry of all runs of its namespace that closed after its start. A partition with expired runs lists the running batches twice per
  retention period, and every 5 s while one delays it. Its expiry waits while that list fails, as it does if another partition has no leader.
- **Remains:** A batch still skips the workflow if a client or another batch deletes that run (`batchSignalsAWorkflowWhoseEarlierRunAClientHasDeleted` is expected to fail).
  By the code, so does a batch whose start is stranded at another site for longer than the retention.
