# Disk copies from during a move formed a second group

- **Found by** a model, from the code, as the remainder of `../declared-identity.md`.
- **Symptom.** The founders' disks were copied while their partitions moved to added nodes. Later all nodes stopped, and the founders returned on the copies.
  They got a lease, because they were still the metadata voters, and started workflows again that the added nodes stored.
- **Cause.** Such a move removes no node ID and changes no metadata voter. Only removal notices stopped the former voters, and their senders were down.
- **Fix.** The copies do know of the move: it is in the site state. A pre-election without proof now needs an answer from every node of the partition's placement, and a node that votes with
  a later log withholds it (`Ballot`). The placement comes from a metadata leader, because a node's stored state can be older than the metadata group's on the same disk.
- **Test.** `MovedPartitionTest`. Both cases failed before.
- **Cost.** After a power cut during a move, the partition waits for its new nodes as it does for its voters. Its election also follows that of the metadata group, which the lease needs in any case.

| Rejected on paper | Reason |
| --- | --- |
| Wait for the learners in the partition's own log | A move can wait for its turn before it has a learner |
| Wait for the current placement alone | After five minutes the new nodes are dead, and the placement names the former voters again. `Placement.leaving_nodes` therefore keeps them until the partition has a leader |
| Let every placed node compare its log | A learner can have an uncommitted entry that all voters lost in the power cut, and would refuse forever |

## Copies from before the plan

- **Symptom.** Such copies hold no trace of the move. They registered as a restored site while the new nodes were down, and started a local namespace's workflows again.
- **Cause.** The directory recorded changes of metadata voters only.
- **Fix.** Before a majority of a partition's replicas moves, the directory stores a `MoveRecord`: a number and the nodes of all partitions. Copies with a lower number register only together
  with all those nodes. A node with the higher number halts their leader, as one that knows a later member does.
- **Tests.** `MovedPartitionTest.copiesFromBeforeTheNewNodesJoinedServeNothing` and `copiesFromBeforeAMoveToKnownNodesServeNothing` failed before.
- **Cost.** A site without its lease replaces one of a partition's three replicas, counted from the last record, and postpones the second.

| Rejected on paper | Reason |
| --- | --- |
| Record every placement | An isolated site could replace no dead node. A minority of new nodes cannot form a group of its own |
| Compare the site state's version | Copies raise it without a lease, for example when they mark the new nodes as dead |

The copies still elect a leader, which serves nothing. With one site no fix is possible; see `former-members-on-disk-copies.md`.
