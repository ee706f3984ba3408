# A stranded batch reset terminated a later workflow with the same ID

- **Found by:** an independent tester (a model). [The wait for a batch's effects](q-6-completed-batch-lacks-its-resets.md) caused it.
- **Symptom:** After a forced failover, a selected workflow closed and another took its ID. When the old site returned, the batch reset the first and terminated the second.
- **Cause:** A pending target stores that its run was open, and only a closed target was checked for a replacement.
- **Fix:** A reset by query also skips an open target if another chain is open under its workflow ID.
- **Unchanged:** Without such a chain, the selected run is reset even if it has closed since.
- **Test:** `BatchEffectTest.strandedResetSparesALaterWorkflowWithTheSameId`
- **Cost:** One description for each open run that a reset's query selects.
