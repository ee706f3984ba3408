# A restart during the restore of two sites loses the backup's namespaces (open)

- **Found by** an independent tester (a model), once on real processes. It repeats in the simulator.
- **Symptom.** Two sites are restored while the outdated third is down, and restart without `--restore-from` before they are ready. When the third starts, a namespace that only the backups have is `NOT_FOUND`.
- **Cause.** A node answers `READ_BACKUP` from its option, and stores nothing of the backup's directory.
- **State.** No fix was tried, for lack of time. Such a node should refuse to start until its site has registered.
- **Test.** `StaleSurvivorRestoreTest.namespaceOfABackupSurvivesARestartBeforeTheSitesAreReady`, expected to fail.
