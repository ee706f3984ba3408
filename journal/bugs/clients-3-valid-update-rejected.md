# clients-3: a valid update was rejected after a delayed reply between nodes

- **Found by** an independent tester (a model), clients.
- **Symptom.** A task only rejected an update, and the leader's reply was delayed for over 6 s. The next update failed as "not supported by the worker".
- **Cause.** `WorkflowTaskHandlers.repeatResponse` returned the next task without `reset_history_event_id`. The worker did not rewind the discarded task, and ignored the new one with the same event IDs.
- **Fix.** The repeated response sets the field if the completed task is not in the history.
- **Test.** `LostReplyScenarioTest.repeatedResponseSaysThatTheTaskWasDiscarded`.
