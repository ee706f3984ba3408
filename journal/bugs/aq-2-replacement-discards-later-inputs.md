# A re-injected `TERMINATE_EXISTING` discarded later inputs

- **Found by:** an independent tester (a model), on real processes. It was a regression of f47ebece.
- **Symptom:** The new site acknowledged a signal or a cancellation. A stranded signal-with-start then replaced the run. The new run had neither input, and nothing listed them.
- **Cause:** Re-injection terminated any chain from before the failover, and copied nothing to the new run.
- **Fix:** That part of f47ebece is undone. The signal goes to the open run.
- **Test:** `StopAfterStrandedSignalTest.signalWithStartPreservesLaterInputsOfTheNewSite`
- **Cost:** [The lost termination](am-5-signal-with-start-loses-its-termination.md) is open again.
