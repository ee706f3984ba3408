# Workflows that only a losing branch started under AllowAll kept running

- **Found by:** a model that compared the manual's promises (C9)
- **Symptom:** The winning branch had the schedule paused, and ran the workflows that the losing branch had started after its unpause.
- **Cause:** A regular action under `AllowAll` recorded no input, on the assumption that every branch starts it.
- **Fix:** It records its initiation like every other action (format version 3), so its workflow is an orphan until the winner starts that time.
- **Test:** `ScheduleRollbackScenarioTest.workflowThatOnlyALosingBranchStartedUnderAllowAllGetsNoTask`
- **Cost:** One input ID for each such action.
