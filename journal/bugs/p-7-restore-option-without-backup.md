# p-7: a restored node did not start once its backup was gone

- **Found by** an independent tester (a model), storage and operator's tools.
- **Symptom.** With `--restore-from` left in its unit file and the backup deleted, each node exited at its next start.
- **Cause.** Every start opened the backup, although the manual says that a site with data ignores the option.
- **Fix.** A node writes `restore-complete` when it first becomes ready with the option. Only with that file does it start without the backup.
- **Rejected.** Taking any data as the evidence. A node that waits for the other founders has data, and would found an empty site.
- **Test.** `BackupIT.restoredNodeRepairsItselfAfterBackupIsDeleted`.
- **Cost.** None.
