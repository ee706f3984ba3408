# A cancellation by workflow ID missed the run of a stranded signal-with-start (partly fixed)

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** The last run was closed, and a signal-with-start was stranded. The new site acknowledged a cancellation. The re-injected signal then started a run that was never canceled.
- **Cause:** Cancelling a closed run succeeds, and only refusals were checked against the lag window.
- **Fix:** A client's cancellation that names no run gets `UNAVAILABLE` in that state, for 2 minutes and while inputs are pending. The find's other trigger was [a second cancellation](second-cancel-lost-to-the-tail.md).
- **Test:** `StopAfterStrandedSignalTest.cancelByWorkflowIdWaitsForAStrandedSignalWithStart`
- **Cost:** Such a cancellation waits although nothing may be stranded.
- **Remains:** A cancellation after those 2 minutes (`cancelAfterTheRetryPeriodReachesAStrandedSignalWithStart`, an expected failure), or by a workflow or batch.
