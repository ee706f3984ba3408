# Partitions uploaded to the previous URL after the command had returned

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** 23 batches reached the old URL after the operator's final copy. Their partitions then lacked their last batch, and neither archived nor deleted a run.
- **Cause.** An archiver learned of the change at the next sweep, up to 5 s later, and the command waited for no partition.
- **Fix.** An archiver compares its address with the directory before each upload. The command waits until each leader of the active site has the setting, and has no upload to another address in progress (`archive.checkAddress`).
  After a move, the next archiver starts only once that upload has ended, because it would otherwise use the same batch number.
- **Limit.** The command does not wait for the upload of a deposed leader, for an index shard, for an `archive remove`, or for the correction of the feed after a restore. It does not wait before format version 5.
  For an archive of 0.4.0, the check of the last batches still precedes the change, so a batch that is uploaded during the command is not checked.
- **Tests.** `ArchiveMoveTest.finalCopyAfterTheChangeOfUrlHasEveryBatch` and `noBatchFollowsTheRemovalOfTheUrl`: 13 of 16 cases failed before.
- **Cost.** One call per partition. While the active site is down or the previous store hangs, the setting changes but the command fails. **Why the simulator missed it.** Its random runs never change the URL.
