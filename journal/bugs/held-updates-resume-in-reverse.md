# The requests that waited for a reset resumed in reverse order

- **Found by:** a tester (a model), who read [the hold](reset-of-a-busy-run.md).
- **Showed as:** three signals that arrived one after the other during the reset's read were recorded in the opposite order. If the reset failed, a timeout could precede a result that had arrived in time.
- **Cause:** they were dependents of one `CompletableFuture`, which runs them last first. They also resumed in a later loop task, which a new request could precede.
- **Fix:** a queue. The holder's update and the delayed ones are submitted in one loop task.
- **Test:** `MovingTargetTest.signalsThatWaitForAResetKeepTheirOrder`.
- **Cost:** none.
- **Why the simulator missed it:** unanswered requests are concurrent, so no invariant orders them.
