# clients-1: closing a run with and without fairness keys halted every leader

- **Found by** an independent tester (a model), clients.
- **Symptom.** One termination halted two of three nodes with a `NullPointerException`. Four workflow timeouts stopped all three sites.
- **Cause.** `TaskBacklog.handleStateChange` collected the changed routes and offered their tasks at its end. For a task with a key, it also withdrew the row that 0.3.0 would have
  written, and that withdrawal offered at once. The offer removed the route without keys, now empty, which the final loop still expected.
- **Fix.** The earlier row is changed like every other row, and all offers follow all changes.
- **Test.** `BacklogIndexTest.terminationRemovesActivitiesWithAndWithoutAFairnessKey`.
- **Why the simulator missed it.** No random workflow had a fairness key. `Step.RunOverlappingActivities` now mixes activities with and without one.
- **Cost.** None.
