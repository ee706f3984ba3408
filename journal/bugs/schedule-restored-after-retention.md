# A stranded creation restored a schedule that the new site had created and deleted

- **Found by:** an independent tester (a model), as a lead. The test reproduced it.
- **Cause:** Once retention had removed the deleted schedule, nothing superseded the creation.
- **Fix:** It is dropped if the tombstone's run started under a later failover version.
- **Test:** `StrandedScheduleEditTest.creationDoesNotRestoreAScheduleWhoseLaterDeletionHasExpired`
