# A stranded scheduled run was started again under a new workflow ID, so both ran

- **Found by:** an independent tester (a model), as a lead. The test reproduced it.
- **Cause:** The repeated start took its ID from the definition, which an update had changed.
- **Fix:** It keeps the ID of the stranded run.
- **Test:** `StrandedScheduledRunTest.strandedRunIsStartedAgainUnderItsOwnWorkflowId`
