# After a reset, the repeat of an update got the discarded run's outcome

- **Found by:** an independent tester (a model), clients
- **Symptom:** A repeat got a failure for an update that the reset run had completed before it continued as new, and a success for one that it had rejected.
- **Cause:** A reapplied or inherited update has no new receipt, so the input index named the run before the reset.
- **Fix:** `UpdateWaiter` first reads the reset runs after that receipt, newest first. The first that has the update, or its Admitted event, answers.
- **Rejected on paper:** Admitting a rejected update again. If that attempt were stranded, the old receipt would account for it, and it would be lost.
- **Test:** `RetryOutcomeTest.repeatGetsTheOutcomeOfTheResetRun` and `repeatFailsIfTheResetRunHasRejectedTheUpdate`
- **Cost:** Such a repeat reads the histories of up to 31 reset runs, and gets `FAILED_PRECONDITION` if it reaches a deleted one.
