# The repeat of an update-with-start named a later run as the one that it had started

- **Found by** a tester (a model) with the TypeScript SDK, in 2 of 66 calls under a node restart and a graceful failover. Release 0.4.0 has it too.
- **Showed as:** the workflow continued as new before the server repeated the call. The response had `started` and the successor's run ID. That SDK takes it for the first run of the chain, so each later update, cancellation and termination through the handle got `NOT_FOUND`.
- **Cause:** one value named both the run that holds the update and the answer to the start.
- **Fix:** a request that has started a chain has started its first run, so the response names that one. This also covers stored receipts.
- **Test:** `RetryOutcomeTest.retryOfAnUpdateWithStartNamesTheRunThatItStarted`. Both cases failed before.
- **Cost:** none.
- **Why the simulator missed it:** its clients do not reuse the run ID of that response. The Python SDK reads `first_execution_run_id` instead.
