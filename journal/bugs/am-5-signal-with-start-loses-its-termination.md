# A stranded signal-with-start lost its `TERMINATE_EXISTING` (partly fixed)

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** The run that the request had terminated stayed open, and received the signal for its replacement.
- **Cause:** Re-injection read the request's start only if no run was open.
- **Fix:** It applies the policy to a chain from before the failover. A chain that the new site started or reset is newer than the request, and only gets the signal.
- **Tests:** `StopAfterStrandedSignalTest.signalWithStartReplacesTheRunThatItHadTerminated` and `signalWithStartSparesARunThatTheNewSiteStarted`
- **Cost:** As with any re-injected termination, the run ends whatever it has done since the failover.
- **Remains:** A second such request only signals the run of the first (`secondSignalWithStartReplacesTheRunOfTheFirst`, an expected failure). A plain start or an update-with-start
  is not re-injected, so its termination rolls back with it. The rollback record lists the lost run. Neither was attempted.
