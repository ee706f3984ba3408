# ad-2: an input that followed a lost reset was dropped although a retry of the start was open

- **Found by** an independent tester (a model), who checked [the fix for a reset on the winner](cancel-of-a-lost-run-without-effect.md).
- **Symptom.** A start, a reset and a cancellation were stranded, and the client repeated the start at the new site. The cancellation was reported as dropped.
- **Cause.** The receipt named the request of the reset, not that of the start.
- **Fix.** The receipt of a cancellation, termination, update or override names the request that started the chain's first run.
- **Test.** `LostRunCancelTest.strandedCancelOfAResetRunReachesTheRetryOfItsStart`.
- **Cost.** None.
- **Unchanged.** A cancellation whose `first_execution_run_id` names the lost run gets `NOT_FOUND`.
