# A schedule took a client's run for its own

- **Found by:** an independent tester (a model), features
- **Symptom:** A client reused the ID of the last scheduled workflow. `TerminateOther` terminated that run, and `Skip` skipped the next
  action.
- **Cause:** The schedule addressed the workflow ID's current run.
- **Fix:** The current run must have the action's request ID or the recorded first run ID. Otherwise the outcome is read from the recorded
  chain. Stop requests name their run or chain.
- **Test:** `ScheduleActionScenarioTest.runOfAClientWithTheLastWorkflowIdIsNotTakenForTheScheduledOne`
- **Cost:** One more describe call before a cancellation or termination.
