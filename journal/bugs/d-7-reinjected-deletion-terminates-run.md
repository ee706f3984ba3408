# A re-injected deletion of a schedule terminated a triggered workflow

- **Found by:** an independent tester (a model) of the fix for K6
- **Symptom:** A trigger and a later deletion were stranded. The running workflow was terminated as an orphan.
- **Cause:** The deletion closed the schedule before a step could adopt the orphan.
- **Fix:** A re-injected deletion first adopts the orphans whose actions are pending.
- **Test:** `ScheduleRollbackScenarioTest.reinjectedDeletionKeepsTheWorkflowOfAnEarlierTrigger`
- **Cost:** None.
