# A reopening ignored a workflow's cancellation and a batch's termination

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** A run completed at the new site. Another workflow canceled it, or a batch terminated it, with success. A stranded signal then reopened it, and it ran on.
- **Cause:** `InputsAfterClose` kept only the cancellations of clients. The batch counted `NOT_FOUND` as completed, and nothing was recorded.
- **Fix:** It keeps every cancellation. A reopening omits [an obsolete one](aq-3-stop-from-before-a-reset.md). While a signal can still arrive, a batch's termination is recorded and makes the close final.
- **Tests:** `StopAfterStrandedSignalTest.cancelByAnotherWorkflowReachesTheReopenedRun` and `terminationByABatchPreventsTheReopening`
- **Cost:** The signal is late after such a termination. The record needs format version 3.
