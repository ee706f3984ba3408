# A restart during the restore of two sites loses the backup's namespaces

- **Found by** an independent tester (a model), once on real processes. It repeats in the simulator.
- **Symptom.** Two sites are restored while the outdated third is down, and restart without `--restore-from` before they are ready. When the third starts, a namespace that only the backups have is `NOT_FOUND`.
- **Cause.** A node answered `READ_BACKUP` from its option, and stored nothing of the backup's directory.
- **Fix.** A node that starts with the option first stores that directory in the file `backup-namespaces`. It answers from the file after a restart, and deletes it when its site has registered.
  If the file is corrupt, the node refuses to start without the option.
- **Test.** `StaleSurvivorRestoreTest.namespaceOfABackupSurvivesARestartBeforeTheSitesAreReady`, which failed before.
- **Cost.** One more file in the data directory during a restore.
