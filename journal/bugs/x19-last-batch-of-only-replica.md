# X19 and C16: damage to the last batch of an only replica went unnoticed

- **Found by** a model's list of the manual's promises, as a contradiction between two pages.
- **Symptom.** With `replicas: 1`, a node whose last log batch was corrupt or truncated started without those acknowledged writes.
- **Cause.** Only a later batch showed that invalid bytes were no torn write.
- **Fix.** Such a node syncs the end of its log to a second file before it acknowledges a batch (`EndPositionFile`), and refuses to start with a shorter log.
- **Tests.** `DiskFaultTest`: `refusesToStartOnlyReplicaWhoseLastBatchIsDamaged` and `startsOnlyReplicaAfterPowerCutDuringSync`.
- **Rejected.** A marker record after each batch. It shares a sector with the batch, and a truncation removes both.
- **Cost.** With `replicas: 1`, each batch takes two syncs in sequence. Other sites are unchanged.
