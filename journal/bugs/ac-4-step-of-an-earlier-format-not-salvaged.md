# ac-4: a step that rolled back before an upgrade is not salvaged after it (open)

- **Found by** an independent tester (a model), with releases 0.1.0 and 0.2.0.
- **Symptom.** An activity outside its run's task queue completes on a branch that loses before format version 3. If the winner schedules it only under that version, it runs again.
- **Cause.** From version 3 on the step key [includes that queue](q-9-salvage-ignores-task-queue.md), and the stored key does not.
- **Test.** `SalvageTest.salvagesAStepOfAnEarlierFormatOnItsOwnTaskQueue` is an expected failure.
- **Rejected on paper.** Looking up the earlier key too, or keeping it for runs that began before the upgrade. The stored result does not name its queue, so either would
  again give a step the result of another queue, which is worse than a repeat. A fix must fold the losing branch again to derive its keys. It was not built.
