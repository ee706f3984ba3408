# Two kinds of start ignored a task queue's backlog

- **Found by** a reading of the code (a model), after [the fix of their rate limit](o-5-starts-beyond-the-rate-limit.md).
- **Symptom.** A saturated node refused plain starts on a task queue whose tasks waited long, but admitted update-with-start and standalone activities there.
- **Cause.** Admission took the task queue from the list of polls to reserve, and these calls reserve none.
- **Fix.** `WorkflowRouter.sendStart` names the queue for admission alone.
- **Rejected.** Reserving a poll too. Its task is delivered with the reply, and the reply to an update waits for that task.
- **Test.** `BacklogAdmissionScenarioTest`, of which both cases failed before.
- **Cost.** As with signal-with-start, such a backlog also refuses an update-with-start whose workflow is running.
