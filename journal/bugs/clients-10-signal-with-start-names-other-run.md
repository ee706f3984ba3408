# clients-10: the retry of a signal-with-start named a run that lacked the signal

- **Found by** an independent tester (a model), clients.
- **Symptom.** Another caller had started the workflow ID in between, and the retry returned that caller's run.
- **Cause.** For a duplicate, `SignalHandler.signalWithStart` returned the current run.
- **Fix.** The leader reads the run from the transition that holds the signal.
- **Failed attempt.** The first fix took `Transition.run_id`, which names the run of the parent transition. A request that had started a run then got the previous one. The test and an independent tester (a model) both showed it.
- **A deleted run.** Its transition is gone, so the signal's row in the input index now has the run ID, 38 bytes for each signal-with-start.
- **Test.** `RepeatedUpdateTest`: `retryOfASignalWithStartNamesTheRunThatReceivedTheSignal`, `retryOfASignalWithStartNamesItsDeletedRun`.
