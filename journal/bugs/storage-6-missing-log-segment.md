# storage-6: the only replica started empty without its log

- **Found by** an independent tester (a model), storage.
- **Symptom.** With `wal/0000000001.log` removed before the first checkpoint, `anabranch dev` served 0 of 240 events and logged nothing.
- **Cause.** Only a flushed store showed that the node had ever had a log. The same gap hid the loss of the newest of several segments, and
  a partition of a site with `replicas: 1` that had lost its store did not know that it was the only voter.
- **Fix.** `write-ahead-log.head` records the newest segment outside `wal/`. With `replicas: 1`, a damaged log or a lost store is refused before
  the disk is changed. A node with a damaged log founds no group, and imports no backup.
- **Tests.** `DiskFaultTest`: `refusesToStartOnlyReplicaWhoseLogIsMissingBeforeFirstCheckpoint`, `...WhoseLastSegmentIsMissing` and
  `refusesToStartUnreplicatedPartitionThatHasLostItsStore`.
- **Cost.** One small synced file per log segment. A directory of an earlier release gets the file at its first start.
