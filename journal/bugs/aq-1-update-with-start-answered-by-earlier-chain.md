# A retried update-with-start was answered "rejected" although it ran the update

- **Found by:** an independent tester (a model), review of fixes
- **Symptom:** A chain rejected the update and closed. The retry started another chain, which ran the update, but the client got the rejection.
  If a failover had withdrawn the first attempt and another chain had begun, every retry got `UNAVAILABLE`.
- **Cause:** A regression of [am-4's fix](am-4-applied-retry-listed-as-dropped.md). Every update-with-start read its call receipt, which names the chain that first
  admitted the update, even if that chain never accepted it.
- **Fix:** That part is undone. The receipt is read only if a node repeats the call, or if the run closed between the update's acceptance and its completion.
- **Not tested:** By the code, a call that a node repeats can still read such a receipt, as it could before the regression.
- **Test:** `RetryOutcomeTest.retryOfAnUpdateWithStartGetsTheOutcomeOfTheChainThatItStarted` and `retryOfAWithdrawnUpdateWithStartUpdatesALaterChain`
- **Cost:** An SDK's retry that meets a later chain runs the update again there. `retryOfAnUpdateWithStartDoesNotUpdateALaterChain` is an expected failure.
