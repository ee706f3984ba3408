# s-1: a re-injected update overtook the salvaged results before it

- **Found by** an independent tester (a model), with the Python SDK. Release 0.2.0 shows it too.
- **Symptom.** An order ran its payment activities, and then the update `ship`, whose validator requires the payment. All of it was stranded. On the winner the steps
  were salvaged, but the validator ran first and rejected the update: 15 of 15 orders were paid and never shipped. The rollback report lists the update as `DROPPED`.
  A cancellation likewise arrived before the steps that it would have compensated.
- **Cause.** An outcome waited for earlier inputs, but no input waited for earlier outcomes. With one activity, the result and the update shared a task.
  With more, the update arrived before the later activities were scheduled.
- **Fix.** An update or cancellation stays pending until a task has handled the last salvaged outcome or re-injected result of a child (`HeldInputs`). That task's completion
  salvages the next step, which continues the wait. If the winner lacks an earlier lost step, the input also waits for the pending task, which can schedule it
  (`LostStepWait`). An input waits only for workflow tasks, and for at most two per lost step, so neither a deadlock nor a busy winner on another path holds it.
- **Also fixed.** One decision re-injected several signals ahead of the results between them. An outcome that was salvaged and lost again was ordered by its copy, and so waited for inputs that had followed it.
- **Test.** `InputAfterStepsTest`, and `HeldInputScenarioTest.updateFollowsTheTaskOfTheResultBeforeIt` and `updateFollowsTheResultsOfSequentialSteps`.
- **Failed attempt.** Signals waited in the same way. Without a worker they then never reached the winning branch, which promise 3 requires: four cases of `RepeatedStepsTest` and
  `OrphanStepsTest` failed. A signal can therefore still precede a step that the winner has yet to schedule, and select [another path](leads-1-salvage-of-an-undone-result.md).
- **Cost.** One more workflow task. Without a worker, such an input and those behind it are reported as `pending`.
- **Continued** in [An update overtook a timer](update-overtakes-a-timer.md).
