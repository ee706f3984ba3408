# ac-4: a step that rolled back before an upgrade is not salvaged after it (open)

- **Found by** an independent tester (a model), with releases 0.1.0 and 0.2.0.
- **Symptom.** An activity outside its run's task queue completes on a branch that loses before format version 3. If the winner schedules it only under that version, it runs again.
- **Cause.** From version 3 on the step key [includes that queue](q-9-salvage-ignores-task-queue.md), and the stored key does not.
- **Test.** `SalvageTest.salvagesAStepOfAnEarlierFormatOnItsOwnTaskQueue` is an expected failure.
- **Rejected on paper.** Looking up the earlier key too, or keeping it for runs that began before the upgrade. The stored result does not name its queue, so either would
  again give a step the result of another queue, which is worse than a repeat.
- **Failed attempt.** A prototype in the engine's test harness folded the losing branch again with the queues, and salvaged by the derived keys. The expected failure passed, but a saga
  kept a reservation that the losing branch had released: [those formats store no key for a failure](leads-1-salvage-of-an-undone-result.md#earlier-formats), so the winner ran the declined charge again.
  That trades a reported repeat for a wrong answer. `repeatsACompensatedStepOfAnEarlierFormatOnItsOwnTaskQueue` guards against it.
- **Not built.** A complete fix must also derive the failures, and rewrite the stored steps of every forked workflow at every site when the format version rises. Their keys depend on how many of
  those steps the winner has scheduled by then.
