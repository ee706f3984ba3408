# A schedule stopped after its unconfirmed workflow was deleted

- **Found by:** an independent tester (a model), features
- **Symptom:** No action started while replication lagged.
- **Cause:** The missing run was taken for a stranded one. The repeated start resolved to the deleted run, and so on in every step.
- **Fix:** A start that resolves to a closed run is not repeated again.
- **Test:** `ScheduleRollbackScenarioTest.scheduleContinuesAfterItsUnconfirmedWorkflowIsDeleted`
- **Cost:** None.
- **Later change:** A schedule waits until any close is confirmed, [also a deletion](schedule-overlaps-after-rolled-back-deletion.md). During a lag it now
  starts nothing, with or without the deletion, and the oldest waiting action starts when the lag ends.
