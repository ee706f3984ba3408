# a-3: all witnesses of a node were in one zone

- **Found by** an independent tester (a model).
- **Symptom.** During the outage of one zone, the restart of a node in another left its partitions without a leader.
- **Cause.** Its four witnesses were the next peers in name order, and all were down.
- **Fix.** By default the case needs no witness (`storage-2-copy-of-stopped-node.md`). With trusted disks, a node now asks all its peers.
- **Test.** `TrustedDiskTest.resumesWhileAllWitnessesAreDown`.
- **Cost.** With trusted disks, nobody objects to a copy while all witnesses are down.
