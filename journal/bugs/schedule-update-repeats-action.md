# A change of a schedule's workflow ID repeated an action

- **Found by:** an independent tester (a model), from the code
- **Symptom:** A trigger and a later change of the workflow ID were both stranded. The trigger's workflow was terminated, and started again
  under the new ID.
- **Cause:** The workflow ID of an action came from the definition at the time of each start. The same could repeat an action without a
  failover, if the update fell between a start and its repetition.
- **Fix:** Such an update stores the old ID in each action that is starting or has an orphan.
- **Test:** `ScheduleRollbackScenarioTest.strandedTriggerKeepsItsWorkflowThroughAStrandedChangeOfTheWorkflowId`. The case without a failover has none.
