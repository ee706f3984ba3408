# The retry of a start named the reopened run

- **Found by** an independent tester (a model), from the code.
- **Symptom.** A stranded signal reopened a run. The retry of its start then returned the new run's ID. The TypeScript SDK sends that ID as the chain's first run,
  so a termination through the handle got `NOT_FOUND` while the workflow was running.
- **Cause.** A reopened run keeps the request ID of the run that it copies, and that match was tested before the match with the chain's first request.
- **Fix.** The first request is tested first, so its retry names the run that it started.
- **Temporal** has no reopening. After a reset, server 1.31 answers the retry with the reset run. Anabranch [already named the first run](start-repeated-after-reset.md) there, as the lost response did.
- **Not changed.** A start that joins a run names a run that need not be the first, in its first response too.
- **Test.** `ReopenedRunTest.retryOfTheStartNamesTheRunThatItStarted`, which got `NOT_FOUND` before. It was not run with the SDK.
- **Cost.** None.
- **Why the simulator missed it.** Its clients do not send a start's run ID as the first run.
