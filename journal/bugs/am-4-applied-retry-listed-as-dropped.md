# A termination and an update-with-start were listed as dropped although they applied

- **Found by:** an independent tester (a model), inputs
- **Symptom:** `rollback dropped-inputs` listed a stranded termination whose retry had ended the next run. It also listed the second of two stranded copies of one update-with-start.
- **Cause:** A termination's input ID is its run ID. The second copy existed because an SDK's retry, which met a later chain, ran the update again there.
- **Fix:** A termination counts as accepted if an equal one has closed its chain.
- **Failed attempt:** Every update-with-start looked up the receipt of its request ID. That caused [a worse bug](aq-1-update-with-start-answered-by-earlier-chain.md), and was undone.
- **Not changed:** Two calls with different request IDs, as in the tester's script, update two chains. If only one chain survives, the other update is dropped and listed
  (`RepeatedUpdateTest.reinjectedUpdateIsNoRetryOfAnEqualUpdateOfTheNextChain`).
- **Remains, as expected failures in `RetryOutcomeTest`:** The termination is still listed if another chain has begun before it arrives.
  An SDK's retry of an update-with-start that meets a later chain runs the update again there.
- **Test:** `RetryOutcomeTest.strandedTerminationIsNotDroppedIfItsRetryEndedTheNextRun`
- **Cost:** None.
