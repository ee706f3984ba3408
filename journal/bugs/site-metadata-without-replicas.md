# A site's metadata group that had lost all its replicas was never created again

- **Found by** a model, during the fix of `partition-without-replicas.md`. Shown in the simulator.
- **Symptom.** The three metadata voters of a larger site lost their disks. The site served nothing until all its nodes started empty or from a backup, which discarded its intact partitions.
- **Cause.** The metadata leader decides which node creates a lost group, and there was none.
- **Fix.** A node with `--accept-data-loss` that has never reached a metadata leader asks all members itself (`LostMetadataSurvey`). If none has a replica for ten rounds, the first
  such node creates the group with the latest site state that any member has stored. The group has no site identity, so the site registers as a new incarnation.
- **Tests.** `LostPartitionTest.createsSiteMetadataAgain` was expected to fail before. `createsSiteMetadataAgainOnlyWithAllMembersAndAnAcceptedLoss` covers the conditions.
- **Empty replicas.** An independent tester (a model) let the voters lose their disks in turn. The last one's requests for votes had created empty replicas at the others, so the group
  never counted as lost, nor did a partition. Replicas without rows and members no longer count. `createsGroupAgainWhoseVotersLostTheirDisksInTurn` covers both.
- **One site.** There the same voters held the only copies of the namespaces, and a new global group would give them new IDs, and so hide every workflow. Every node of such a site with more than three nodes
  now stores the directory in a file, within a second of each change (`DirectoryCopies`). The node that accepts the loss fetches the newest copy from all members, and creates both groups only once it has stored one.
  The new group adopts it, and skips revisions and versions as after a restore. `createsMetadataOfTheOnlySiteAgain` was expected to fail, and now also cuts the power of the other nodes.
  `createsNoMetadataOfTheOnlySiteWithoutACopyOfTheNamespaces` covers the refusal. The nodes' caches alone were rejected, because a power cut empties them. So was a directory from a backup, which lacks every later namespace.
- **Cost.** In a deployment of one site, each node writes the directory at most once a second while it changes. A change of the last second can be lost if all other nodes stop too.
