# After the loss of a batch, the archive served another version of a run, or NOT_FOUND

- **Found by** a model, in the fixes of [operator-2](operator-2-archive-keeps-abandoned-restore.md) and [operator-4](operator-4-missing-last-batch.md). Shown in the simulator.
- **Symptoms.** Restores had produced two versions of a run, and the store lost the newer one's batch: a read returned the older. A standby that had never seen the last batch, and could not reach
  the active site, answered `NOT_FOUND` for its runs.
- **Cause.** Until 16 batches complete a block of the index, a batch was the only record of its own existence and of its keys. A read skipped a damaged batch whenever an earlier one had the run.
- **Fix.** Each new batch gets an index shard of its own. A read fails with `DATA_LOSS` if any shard has the run's key in a damaged batch, and the count of batches includes those that have only a shard.
- **Options.** Failing for every later damaged batch needs no shard, but one lost batch would hide all earlier runs of its partition. A marker on the replaced copy needs a search of the index
  before each upload, because the run can still be open when the follower passes the other version. `UNAVAILABLE` at a standby without the active site would refuse every read of an unknown run during an outage.
- **Tests.** `ArchiveLossTest`: `lossOfTheNewestCopyDoesNotExposeAnotherVersion`, which was expected to fail, `missingLastBatchIsDataLossAtAStandbyThatHasNeverSeenIt` and `lossOfALaterBatchLeavesTheOtherRunsReadable`.
- **Why the simulator missed it.** Its random runs lose no object of the archive, and combine no archive with a restore.
- **Cost.** Three more store calls and one small object per batch, and one more call per search (12 instead of 11 in `BatchIndexTest`). A run with two equal copies is unreadable after the loss of the later one.

## The batch and all of its shards are lost

Nothing in the store then says that the batch had the run, so the read returned the earlier copy. More copies of the keys would only move the limit.

- **Fix.** The reader asks a different question: is the earlier copy this deployment's version? Each manifest entry names the transition that closed the run. If a later batch is damaged and has no shard, the copy is served only if
  the local partition stores that transition, and every later activation began with it. A restore skips versions, so no other restore has the same ID. Otherwise the read fails with `DATA_LOSS`, and names the batch.
- **Rejected.** Failing for all copies from before the last restore would hide years of runs. The batch's own last transition is not enough, because a batch can also have a stranded close that the backup lacks. It is used for batches of 0.4.0.
- **Tests.** `ArchiveLossTest.lossOfABatchAndItsShardDoesNotExposeTheVersionFromBeforeARestore` failed before. `lossOfALaterBatchAndItsShardLeavesTheOtherRunsReadableAfterFailovers` is its control.
- **Cost.** About 45 bytes per run in the manifest, which earlier releases ignore. After such a loss, one call within the site per read, and a run whose close was stranded before a restore, a declaration or a retirement is unreadable.
- **A regression.** At first every stranded close was unreadable then. Seed 7200557 showed it, with a truncated batch that had no run; the run itself was intact. Only a loss can roll back an archived close, so a stored
  one of a later version is now served. `lossOfALaterBatchAndItsShardLeavesAStrandedCloseReadable` failed before.

## The number of a lost batch was used again

- **Symptom.** The active site uploaded a batch and died, and the store lost it. The next active site wrote another batch with that number. A reader of the feed that had passed the number missed the new runs.
- **Cause.** Readers counted the batches that have only a shard, but `ArchiveFollower` did not.
- **Fix.** It uses the same count, so it reports the missing batch and uploads nothing, as for any missing last batch. That is one more store call per round.
- **Test.** `ArchiveLossTest.numberOfALostBatchThatOnlyADeadSiteKnowsIsNotUsedAgain` failed before.
