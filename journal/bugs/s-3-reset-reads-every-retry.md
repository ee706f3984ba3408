# The reset of an early attempt timed out, and took effect afterwards

- **Found by:** an independent tester (a model), in the review of [the fix of n-3](n-3-update-of-an-abandoned-retry.md), which caused it
- **Symptom:** With 14,000 later runs, each reset failed after 12 s.
- **Cause:** It read each of them.
- **Fix:** After 200 retries or cron runs, or at a deleted one, it goes on with the current run, whose unhandled signals it still reapplies.
- **Test:** `ResetBeforeRetryTest.resetReadsABoundedNumberOfRetriesAndStillGetsTheWaitingSignal`
- **Cost:** Such a reset run recognizes no update of an earlier run, as in 0.2.0 and on Temporal.
