# After the loss of a batch, the archive served another version of a run, or NOT_FOUND

- **Found by** a model, in the fixes of [operator-2](operator-2-archive-keeps-abandoned-restore.md) and [operator-4](operator-4-missing-last-batch.md). Shown in the simulator.
- **Symptoms.** Restores had produced two versions of a run, and the store lost the newer one's batch: a read returned the older. A standby that had never seen the last batch, and could not reach
  the active site, answered `NOT_FOUND` for its runs.
- **Cause.** Until 16 batches complete a block of the index, a batch was the only record of its own existence and of its keys. A read skipped a damaged batch whenever an earlier one had the run.
- **Fix.** Each new batch gets an index shard of its own. A read fails with `DATA_LOSS` if any shard has the run's key in a damaged batch, and the count of batches includes those that have only a shard.
- **Options.** Failing for every later damaged batch needs no shard, but one lost batch would hide all earlier runs of its partition. A marker on the replaced copy needs a search of the index
  before each upload, because the run can still be open when the follower passes the other version. `UNAVAILABLE` at a standby without the active site would refuse every read of an unknown run during an outage.
- **Remainder.** If the batch and all of its shards are lost, nothing says that it had the run, and the read returns the earlier copy.
- **Tests.** `ArchiveLossTest`: `lossOfTheNewestCopyDoesNotExposeAnotherVersion`, which was expected to fail, `missingLastBatchIsDataLossAtAStandbyThatHasNeverSeenIt` and `lossOfALaterBatchLeavesTheOtherRunsReadable`.
- **Why the simulator missed it.** Its random runs lose no object of the archive, and combine no archive with a restore.
- **Cost.** Three more store calls and one small object per batch, and one more call per search (12 instead of 11 in `BatchIndexTest`). A run with two equal copies is unreadable after the loss of the later one.
