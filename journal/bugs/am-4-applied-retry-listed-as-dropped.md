# A termination and an update-with-start were listed as dropped although they applied

- **Found by:** an independent tester (a model), inputs
- **Symptom:** `rollback dropped-inputs` listed a stranded termination whose retry had ended the next run. It also listed the second of two stranded copies of one update-with-start.
- **Cause:** A termination's input ID is its run ID. The second copy existed because an SDK's retry, which met a later chain, ran the update again there.
- **Fix:** A termination counts as accepted if an equal one has closed its chain. Every update-with-start looks up the receipt of its request ID, so a retry gets the first chain's outcome.
- **Not changed:** Two calls with different request IDs, as in the tester's script, update two chains. If only one chain survives, the other update is dropped and listed
  (`RepeatedUpdateTest.reinjectedUpdateIsNoRetryOfAnEqualUpdateOfTheNextChain`).
- **Remains, as an expected failure in `RetryOutcomeTest`:** The termination is still listed if another chain has begun before it arrives.
- **Test:** `RetryOutcomeTest.strandedTerminationIsNotDroppedIfItsRetryEndedTheNextRun` and `retryOfAnUpdateWithStartDoesNotUpdateALaterChain`
- **Cost:** One index read for each update-with-start. If the first chain has rejected the update and forgotten that, a retry that meets a later chain gets `UNAVAILABLE`.
