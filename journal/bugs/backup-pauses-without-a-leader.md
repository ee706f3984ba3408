# A backup that cannot succeed pauses the other partitions

- **Found by:** an independent tester (a model), as a lead.
- **Showed as:** while one partition had no leader, each of the ten attempts of `backup create` paused all other partitions for a second.
- **Cause:** every partition opened its snapshot at once, and waited for the last.
- **Fix:** the node first calls every partition's leader, and opens no snapshot unless all answer.
- **Test:** `BackupScenarioTest.backupPausesNoPartitionWhileAnotherHasNoLeader`, which measured a pause of 1.2 s without the fix.
- **Cost:** one more round trip inside the site.
