# A query under lag entered the history after a task with many commands

- **Found by** an independent tester (a model), clients.
- **Symptom.** After a workflow task with 11 commands, a query under lag added three events.
- **Cause.** The limit of 10 events for a discarded task, which bounds what each rejected update sends again, also applied to queries.
- **Fix.** It does not apply to a task that only carries queries.
- **Test.** `QueryOnlyTaskTest.isDiscardedAfterATaskWithManyCommands`.
- **Cost.** Each such query sends those events again. An SDK without the capability to discard such a task still has it recorded.
