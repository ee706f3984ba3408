# f-1: a node with a hung disk was never excluded

- **Found by** an independent tester (a model), in the fix of storage-2.
- **Symptom.** With one node's syncs hanging, the restart of another stopped partitions. Killing the hung node did not help.
- **Cause.** It answered heartbeats, so it was not absent, but it could not store the vote that the election needed.
- **Fix.** A follower reports a sync of 5 s, and the leader then excludes it. 
- **Test.** `OldDiskTest.resumesAfterRestartWhileDiskOfAnotherNodeHangs`.
- **Open.** In the simulator, an idle group still had no leader 7 s after the restart (`idleGroupResumesAfterRestartWhileDiskOfAnotherNodeHangs`, expected
  to fail). The cause is unknown. Keeping the stall across idle ticks did not change it.
- **Cost.** Such a node cannot replace another that fails, until its syncs are faster.
