# A backup with a higher version of a removed site stops a namespace

- **Found by** an independent tester (a model), on real processes. Open.
- **Symptom.** West made two declarations. All sites were then restored from an older backup, west left the namespace, and central was restored from a backup with west's versions.
  No partition was writable, also after a forced failover. In the simulator, central never finishes its catch-up.
- **Cause.** Each declaration adds the wall clock to the version, so the restore's version was lower. `VersionRaiser` raises it only at the writer of the stored version, or at the only site.
- **Failed attempt.** Raising it at any site once the writer has left. The test's write then timed out, for a reason that was not found.
- **Test.** `RejoinAfterRestoreTest.writesContinueIfABackupHasAHigherVersionOfARemovedSite`, an expected failure.
