# A wait by workflow ID gets the result of the run before a stranded start

- **Found by** a tester (a model), from the code. Shown in the simulator.
- **Symptom.** A second run's start is acknowledged and then stranded. At the new site, a wait without a run ID returned the first run's result at once. A wait that names the second run gets `UNAVAILABLE`.
- **Cause.** The wait resolved the last run that the site has.
- **Fix.** `ResultWaits` applies the rule for unknown workflows to a wait without a run ID, also for a standalone activity. A site that forwards writes resolves the run by a description, so for a closed run it also sends a wait to the active site.
- **Cost.** The new site has the same data whether or not a later start is stranded. So while the old site is away, no run that closed before the failover has a result by workflow ID alone, even if its ID is never used again.
  A wait that names the run, a description and a history are served. `--unknown-workflow-timeout` ends the refusal. With `forward-writes`, a wait for a closed run takes two more round trips.
- **Tests.** `EarlierResultTest` and `StandaloneActivityTest.waitForTheResultOfAStrandedStartIsNotRefused`.
  One case of `ForwardedReadCasesTest.resultOfAnAcknowledgedStartIsFoundThroughoutAForcedFailover` demanded the answer that the site cannot know. It now restarts the old site, and still demands the result for each of its 100 waits.
- **Why the simulator and `check` missed it.** No rule compares such a result with the acknowledged starts.

## What remains

| Case | Why the server cannot refuse it |
| --- | --- |
| The Go SDK describes the workflow ID, and waits for the run that the description names | That wait equals the wait of the client that started the earlier run, which must get its result. Refusing the description would hide every closed workflow from operators during an outage |
| A standby without `forward-writes` answers, as an independent tester (a model) showed | It serves its own replica, which can lack a later start without any failover |
| The earlier run is open at the new site, because its close is stranded too | If the new site completes that run, the later start rolls back, and the earlier run is the current one for good. A wait by workflow ID then has no other true answer |

`goClientGetsNoResultFromBeforeAStrandedStart` is the expected failure. A client avoids all three by waiting on the handle that its start returned.
