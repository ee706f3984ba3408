# A query under lag moved the time of the previous workflow task

- **Found by:** an independent tester (a model), clients, in what [an earlier fix](clients-1-query-changes-replay.md) had left
- **Symptom:** A Python 1.38 workflow handled a signal "on time", and completed with "late" after a query at a worker that had not cached it.
- **Cause:** The speculative task directly followed a Completed event. Core replays the two tasks as one, at the later time, and keeps that state although the task is discarded.
- **Fix:** The worker gets such a task with the time, history size and continue-as-new suggestion of the previous one (`QueryTasks.backdateTask`).
- **Rejected on paper:** Waiting for confirmation, which would fail the queries of most idle workflows under lag.
- **Regression:** An independent tester (a model) showed that a new build's `patched` call gave such a task a command. The task was stored with its real time, and the run
  then failed its replay. A completion with commands is now refused, so the worker evicts the run, and that query waits for confirmation
  (`QueryOnlyTaskTest.isDiscardedAndRefusedIfItHasCommands`).
- **Test:** `QueryTaskTest.speculativeQueryTaskHasTheTimeOfTheTaskThatItDirectlyFollows`
- **Simulator:** Its invariants require exactly these values in a query task, and the recorded ones in any other (`TransientEvents.backdate`).
- **Cost:** One more read of the history for such a query. One whose worker sends commands times out if the lag outlasts it.
- **Remains:** The history length is an event ID, so the query's answer can come from a length that is higher by 3. The run cannot: the server refuses every
  completion of such a task after it has taken the answers, which evicts the run at the cost of a replay and a warning in the worker's log.
