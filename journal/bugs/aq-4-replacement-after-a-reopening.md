# `TERMINATE_EXISTING` is lost after a reopening (open, tried)

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** A signal and then a signal-with-start with `TERMINATE_EXISTING` are stranded, and the run completes at the new site. The first signal reopens it, and it receives both.
- **Cause:** Re-injection [does not apply the policy](am-5-signal-with-start-loses-its-termination.md).
- **Failed attempt:** f47ebece took the reopening for an operator's reset, and spared the run. It was [undone](aq-2-replacement-discards-later-inputs.md).
- **Test:** `StopAfterStrandedSignalTest.signalWithStartReplacesTheRunThatAnEarlierSignalReopened`, an expected failure
