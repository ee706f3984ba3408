# A replica's state transfer deleted the last intact copy of a page (seed 4104989)

- **Found by** the simulator, at 208af0e3.
- **Symptom.** A backup failed with `DATA_LOSS`, 4 ms after a paused follower had resumed.
- **Sequence.** The leader's disk damaged a page. The first follower copied the state while the second was paused, so its copy omitted that page.
  The second follower had the page. When it resumed, the leader's log had been truncated, so it began a copy too.
- **Causes.**
  - A copy began with the deletion of the page file. The site then really had no intact copy.
  - A repair took the empty answer of a copying peer for "this peer lacks the page". That peer can have received the page before the leader lost it.
- **Wrong guess.** Only the answer was early. With a repair that waits, and no other change, the seed fails 0.3 s later.
- **Fix.** A copy keeps the page file and overwrites it, as the copy after a truncated file already did. An omitted page keeps its content, which its checksum row accepts or rejects.
  A query waits for a copying peer as for a silent one. A copy and the scrub do not, because they would wait for themselves.
- **A regression of that fix,** found by an independent tester (a model). A page of format version 4 has no checksum row. During the upgrade, a follower kept the page of a deleted run with the same workflow ID and length,
  a repair accepted it, and it replaced the intact page on all replicas. The file now stays only if the follower's state had all checksum rows (`copyingPeerKeepsNoPagesThatCanLackChecksums`). Until the backfill ends, a copy deletes it, as in release 0.4.0.
  A further tester (a model) killed the follower during its copy. The second copy then found no such rows, and deleted the last intact page. The copy's progress now records the decision (`peerKeepsTheOnlyIntactPageThroughAnInterruptedCopy`).
  Comparing a block's last ID with its frames was not chosen: nobody had established that they are equal in all data of 0.4.0.
- **Test.** `PageFaultTest.copyingPeerKeepsTheOnlyIntactPage`. Both cases failed before.
- **Cost.** If a page is really lost, its query reports that only once all copies of the group have ended.
- **What remains.** A copy discards the follower's log, with the pages of the entries that it has not applied, about 2 s of them. Another site's copy of the history
  [is no source](storage-8-corrupt-page-blocks-backups.md).
- **Why it was rare.** The simulator damages one node of a site. Both other nodes must need a copy, the first while the second is away.
