# s-1: a re-injected update overtakes the salvaged results before it (open)

- **Found by** an independent tester (a model), with the Python SDK. Release 0.2.0 shows it too.
- **Symptom.** An order ran its payment activities, and then the update `ship`, whose validator requires the payment. All of it was stranded. On the winner the steps
  were salvaged, but the validator ran first and rejected the update: 15 of 15 orders were paid and never shipped. The rollback report lists the update as `DROPPED`.
- **Cause.** An outcome waits for earlier inputs (`SalvageHandler.salvageOrWait`), but an update waits only for earlier updates, signals and cancellations
  (`HeldInputs.awaitsWorker`). With one activity, the result and the update share a task. With more, the update arrives before the later activities are scheduled.
- **State.** Open, and the fix of q-11 does not cover it. No fix was attempted, for lack of time to test one. An update would have to stay pending until a task has handled
  each salvageable outcome with a lower origin, or the winner has left that path. Inputs and outcomes would then wait for each other, so it needs a check for deadlocks.
- **Test.** `HeldInputScenarioTest.updateFollowsTheTaskOfTheResultBeforeIt` and `updateFollowsTheResultsOfSequentialSteps` are expected failures. They assert the order, and run no validator.
