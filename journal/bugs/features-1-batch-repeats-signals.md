# A batch signaled a workflow several times

- **Found by:** an independent tester (a model), features
- **Symptom:** Workflows that continue as new got one batch signal 3 to 6 times, after a refused call or with `ORDER BY StartTime ASC`. The
  latter batch never ended.
- **Cause:** One retryable failure repeated the whole page, a new list found the successor runs, and the request ID contained the run ID.
- **Fix:** Request IDs derive from the workflow ID (for a reset, from the chain). A query excludes runs that started after the newest run at
  the first step. Refused targets are stored, and only they are repeated; they follow their chain through continue-as-new. The IDs and the
  stored targets need format version 3.
- **Test:** `BatchScenarioTest`: `orderedBatchSignalsEachWorkflowOnceAlthoughItContinuesAsNew`,
  `rateLimitedBatchSignalsEachWorkflowOnceAlthoughItContinuesAsNew`, `refusedSignalFollowsItsWorkflowToTheNextRun`.
- **Cost:** One more list call for each batch. A run that continues as new before its page is read is not selected, in any order.
