# A partition that had lost all its replicas was never created again

- **Found by** an independent tester (a model), from the code.
- **Symptom.** The partition stayed unavailable, also with `--accept-data-loss`, until its whole site started empty or from a backup.
- **Cause.** Only the founding of a site created groups.
- **Fix.** Once every member of the site runs and none has a replica, the first node with `--accept-data-loss` creates the partition as its only voter (`LostPartitionDetector`).
  Its first leader logs a restart ID, so it renews its versions and catches up from the other sites. Its term and index come from the wall clock, so a disk that is found later
  copies it and cannot win an election. The metadata leader logs the way out.
- **Tests.** `AwaitedNodeTest.createsPartitionAgainWhoseOnlyReplicaWasGivenUp` was expected to fail before. `LostPartitionTest` covers the active site and a standby, one and
  three replicas, a silent node and a disk that is found later.
- **The site's metadata group** is in `site-metadata-without-replicas.md`.
