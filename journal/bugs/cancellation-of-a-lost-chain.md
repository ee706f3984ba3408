# The Python SDK's handle cannot cancel a re-injected signal-with-start

- **Found by:** a tester (a model), as control-13.
- **Showed as:** `NOT_FOUND` for a cancellation whose `first_execution_run_id` named a lost run, while the run that its signal had started again continued.
- **Cause:** only a request by `run_id` looked the lost run up.
- **Fix:** both forms take the same path.
- **Test:** `LostRunCancelTest.cancelOfALostChainReachesTheRunThatItsSignalHasStarted`.
- **Cost:** a cancellation that names another chain reads one row before its refusal.
- **Why the simulator missed it:** its clients name no first run.
