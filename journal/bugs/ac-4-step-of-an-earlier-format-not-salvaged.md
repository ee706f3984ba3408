# ac-4: a step that rolled back before an upgrade is not salvaged after it

- **Found by** an independent tester (a model), with releases 0.1.0 and 0.2.0.
- **Symptom.** An activity outside its run's task queue completes on a branch that loses before format version 3. If the winner schedules it only under that version, it runs again.
- **Cause.** From version 3 on the step key [includes that queue](q-9-salvage-ignores-task-queue.md), and the stored key does not.
- **Rejected on paper.** Looking up the earlier key too, or keeping it for runs that began before the upgrade. The stored result does not name its queue, so either would
  again give a step the result of another queue, which is worse than a repeat.
- **Failed attempt.** A prototype in the engine's test harness folded the losing branch again with the queues, and salvaged by the derived keys. The expected failure passed, but a saga
  kept a reservation that the losing branch had released: [those formats store no key for a failure](leads-1-salvage-of-an-undone-result.md#earlier-formats), so the winner ran the declined charge again.
  That trades a reported repeat for a wrong answer. `doesNotKeepACompensatedStepOfAnEarlierFormatOnItsOwnTaskQueue` guards against it.
- **Fix.** `LegacySteps` walks the current run on every branch. It identifies a step by the key that it would have if all its predecessors had their queues, takes failures
  from their events, and gives each lost outcome the key that the winner has or will have. A rebuild replaces the salvageable rows with the result.
- **When it runs.** The derived keys depend on the winner, so the derivation is a stage of the rebuild, which already blocks the workflow. A head flag selects the workflows: the first request
  for one whose rows an earlier release wrote, a switch while the flag is set, and the arrival of a legacy record in a forked tree. Other workflows read nothing more.
- **Rejected on paper.** A scan of all workflows at the upgrade leaves a window before it reaches a workflow, and misses a site that later gets the old transitions as a snapshot.
  Deriving at each load needs no flag, but reads the whole history on every cold step of a forked workflow.
- **Cost.** One rebuild and one read of the run's branches for each workflow that has salvageable rows of 0.3.0 or earlier.
- **Tests.** `LegacyStepsTest`, `SalvageTest`, and `UnreconciledReleaseIT`, which salvages a failure that servers of 0.1.0 and 0.2.0 wrote.
