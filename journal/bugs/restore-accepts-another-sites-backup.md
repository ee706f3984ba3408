# The first site accepted another site's backup, and had no workflows

- **Found by** an independent tester (a model), operator's tools.
- **Symptom.** `site init` reported a restore, and the namespace was writable and empty.
- **Cause.** For a procedure of earlier manuals, the first site took only the directory from the backup of a last running site, without a message. That procedure has been unnecessary since any site can supply the directory.
- **Fix.** The exception is removed, so the backup is refused like that of any other site.
- **Test.** `BackupScenarioTest.restoresDeploymentFromBackupOfLastRunningSite` followed the old procedure. It now requires the refusal, and the same result from the current procedure.
- **Why the simulator missed it.** It makes no operator's errors.
- **Cost.** An upgrade step for those who kept the old procedure.
