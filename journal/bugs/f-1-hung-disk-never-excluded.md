# f-1: a node with a hung disk was never excluded

- **Found by** an independent tester (a model), in the fix of storage-2.
- **Symptom.** With one node's syncs hanging, the restart of another stopped partitions. Killing the hung node did not help.
- **Cause.** It answered heartbeats, so it was not absent, but it could not store the vote that the election needed.
- **Fix.** A follower reports a sync of 5 s, and the leader then excludes it. A leader with such a sync hands leadership over.
- **Tests.** `OldDiskTest`: `resumesAfterRestartWhileDiskOfAnotherNodeHangs` and `idleGroupResumesAfterRestartWhileDiskOfAnotherNodeHangs`.
- **Idle groups.** The first fix missed them for two reasons. A leader noticed its own stall only while entries committed without it. The detector also watched
  the unsynced bytes, of which a virtual disk has none while an idle node's sync blocks. It now times the disk heartbeats, once per node.
  Keeping the stall across idle ticks had not helped.
- **Cost.** Such a node cannot replace another that fails, until its syncs are faster.
