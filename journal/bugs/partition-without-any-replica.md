# A partition that has lost every replica is never created again (open)

- **Found by** an independent tester (a model), from the code.
- **Symptom.** With `replicas: 1` on several nodes, a node returns with an empty disk. Its partitions have no leader, also with `--accept-data-loss`. The same holds for
  three lost replicas in a larger site. The site's other partitions and its metadata live on, so nothing founds the site again.
- **Remedy.** Start the whole site with empty disks, or from a backup.
- **Test.** `AwaitedNodeTest.createsPartitionAgainWhoseOnlyReplicaWasGivenUp`, expected to fail.
- **Rejected on paper.** Letting the option found every placed group that the node lacks. The first election logs no restart ID, so the partition would not catch up from
  the other sites, and would issue transition IDs twice. A restart ID in the founding entry would differ from that entry at replicas that do survive.
