# A run that failed after a cancellation request was not retried

- **Found by:** an independent tester (a model), as a lead
- **Cause:** The rule for activities was applied to runs. Temporal retries such a run.
- **Fix:** Only a close as canceled ends the chain, as for cron. Stored histories fold as before.
- **Test:** `RunLifecycleTest.retriesARunThatFailsAfterACancellationRequest`
- **Cost:** The retry does not inherit the request, as in Temporal.
