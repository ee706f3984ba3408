# f-1: a node with a hung disk was never excluded

- **Found by** an independent tester (a model), in the fix of storage-2.
- **Symptom.** With one node's syncs hanging, the restart of another stopped partitions. Killing the hung node did not help.
- **Cause.** It answered heartbeats, so it was not absent, but it could not store the vote that the election needed.
- **Fix.** After a sync of 5 s, a voter compares its durable log with the candidate's, and sends its vote unsynced. A majority must still store theirs.
- **Tests.** `OldDiskTest`: `resumesAfterRestartWhileDiskOfAnotherNodeHangs`, `idleGroupResumesAfterRestartWhileDiskOfAnotherNodeHangs` and
  `resumesWhenDiskRecoversFromHangDuringWhichAnotherNodeDied`.
- **First fix, removed.** The leader excluded a voter whose disk hung. If another node then failed, the group waited for that one even after the disk had
  recovered. The random simulator showed this as the loss of one site that left the global group without a leader.
- **Regression of that removal (l-1).** In an idle group the hung voter looked caught up, so the leader suspended a restarting follower with an entry that never
  committed. It now first commits an entry without a change. `idleGroupsResumeAfterLongAbsenceWhileDiskOfAnotherNodeHangs` shows it.
- **Idle groups.** The detector watched the unsynced bytes, of which a virtual disk has none while an idle node's sync blocks. It now times the disk heartbeats.
- **Cost.** A node whose disk hangs is still needed if it fails while another is restarting.
