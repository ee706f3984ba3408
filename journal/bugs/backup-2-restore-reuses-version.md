# backup-2: a restore of the namespaces reuses failover versions

- **Found by:** an independent tester (a model), backup.
- **Showed as:** a task token of the lost history completed another activity.
- **Cause:** the next version followed that of the restored record. Only one kind of backup skipped versions, and did so when it was written.
- **Fix:** the import marks the global group. Its first leader skips as many revisions as the clock has milliseconds, and gives each
  namespace a floor for its next version, computed like a declaration's. The record keeps its version, so the lag window names the real source.
- **Test:** `BackupScenarioTest.twoRestoresOfOneBackupShareNoVersionOrRevision`.
- **Cost:** versions and attempt IDs have 13 or more digits after such a restore. It assumes that the wall clock differs between two restores.
