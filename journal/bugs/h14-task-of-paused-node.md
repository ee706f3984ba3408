# H14: a task of a paused node waits for its own timeout (open)

- **Found by** the measurements in `../slow-nodes.md`, as a step of 31 s.
- **Symptom.** A node pauses after a task was started for one of its polls. No other worker gets the task before its timeout.
- **Test.** `PausedNodeDispatchTest.anotherWorkerGetsTheTaskOfAPausedNodeBeforeItsTimeout`, expected to fail.

## Why no fix is possible

Take two executions. In the first, the node pauses just before it writes the task to the worker's socket. In the second, it pauses just after, and the worker
runs the task. The other nodes receive the same messages in both, because an SDK does not acknowledge a task. A report from the node that it has written the task only moves
the moment: it can pause between the write and the report. So a leader that retries early in the first execution does so in the second. There it starts a second attempt
while the first runs within its timeout, and refuses the result of the first. That repeats side effects to save time.

Only the tasks in transit at the moment of the pause wait. A heartbeat timeout bounds the wait of an activity, and the workflow task timeout, 10 s by default, that of a workflow task.
