# K5: the retry of a saved result got `NOT_FOUND`

- **Found by** a model that read the journal, and an independent tester (a model), record of requests.
- **Symptom.** An activity's result was stored and the reply lost. The SDK's retry got `NOT_FOUND`, so a caller of asynchronous completion concluded that
  the result was not saved.
- **Cause.** The state has only pending activities.
- **Fix.** Before it refuses a report by task token, the leader reads the winning branch from the attempt's start to its end. If the attempt ended with
  the same outcome and payload, the report is acknowledged, after the confirmation that a multi-site step needs.
- **Test.** `RetriedActivityReportTest`, `LostReplyScenarioTest.storedActivityResultIsAcknowledged`.
- **Cost.** A refused report reads the transitions that were written during its attempt. Accepted reports pay nothing.
- **Unchanged.** A report by activity ID names no attempt, and an equal result can be meant for a later activity with that ID. The retry of a workflow
  task's result still gets `NOT_FOUND`: only the SDK sees it, and then evicts the run, which is right because the lost reply can have held a task.
- **Why a report by ID stays open (on paper).** It has no request ID. A workflow that reuses an activity ID can get two equal reports: a repeat of the first, or
  the next activity's result before that is scheduled. The requests and the history are the same in both cases. An acknowledgement would lose the second result, and
  `NOT_FOUND` loses nothing. `UNAVAILABLE` would make an SDK repeat the first result until it completes the next activity.
