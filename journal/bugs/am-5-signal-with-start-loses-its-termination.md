# A stranded signal-with-start loses its `TERMINATE_EXISTING` (open, tried)

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** The run that the request had terminated stays open, and receives the signal for its replacement.
- **Cause:** Re-injection reads the request's start only if no run is open. A plain start or an update-with-start is not re-injected, so its termination rolls back
  with it. The rollback record lists the lost run.
- **Failed attempt:** f47ebece applied the policy to a chain from before the failover. That [lost later inputs](aq-2-replacement-discards-later-inputs.md), and was undone.
- **Tests:** `StopAfterStrandedSignalTest.signalWithStartReplacesTheRunThatItHadTerminated` and `secondSignalWithStartReplacesTheRunOfTheFirst`, both expected failures
