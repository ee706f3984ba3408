# H12: a self-repair exited once the backup was gone

- **Found by** a model's code review (`journal/code-review.md`).
- **Symptom.** A node that had started with `--restore-from` met a corrupt table after the directory was deleted, and its process exited.
- **Cause.** The restart inside the process opened the backup again.
- **Fix.** Once the node has been ready, `ServerSupervisor` restarts it without `--restore-from`, `--all-sites-lost` and `--accept-data-loss`.
- **Test.** `BackupIT.restoredNodeRepairsItselfAfterBackupIsDeleted`.
- **Cost.** None.
