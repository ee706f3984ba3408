# The archive kept the result of an abandoned restore

**Found by** a tester (a model) of the operator's tools, on real processes.

**Symptom.** A run closed differently after a restore of an older backup. After the restore of the newer one, and retention, every site returned the abandoned history.

**Cause.** The newer backup had the run's mark. The follower only added marks, so it ignored the later batch with another close, which reads prefer.

**Fix.** For a run of a manifest without a matching row, `ArchiveMarks` loads the stored run, and clears its mark if it has another close. Retention waits until the follower has read all batches, and compares the status and the event count.
Once a row is marked, the follower skips no batch by its close times, because the other version can have closed earlier.

**Options.** Ranking the copies by failover version prefers the abandoned restore too, and changes the feed's rule.

**Test.** `ArchiveLossTest.storedVersionOfARunReplacesALaterOneOfAnotherRestore`.

**Cost.** One load for each archived run whose workflow is stored without that row. Two deployments that share an archive, which the manual warns against, upload a run that they closed differently in every round until it expires.

**Why the simulator and `check` missed it.** Neither combines restores with an archive. The random runs still do not.

The loss of the newest copy has [its own entry](lost-batch-exposes-another-version.md).

## A run that had expired before the newer backup

A second tester (a model) showed on real processes that this fix needs the run on the nodes. A run that was open in the older backup, and had expired before the newer one, kept the abandoned close.

- **Fix.** A read no longer takes the last copy. If the copies have different closing transitions, `RunCopies` prefers the one that the partition's logs contain. A run that only an abandoned history has stays readable.
- **Test.** `ArchiveLossTest.runThatExpiredBeforeTheNewerBackupKeepsItsCloseAfterAnAbandonedRestore` failed before.
- **Cost.** A read fetches the manifest of every copy, and makes one call within the site if they differ.

Readers of the feed keep the later copy, and have already read the abandoned one. So after each loss, the active site appends the right copy again (`FeedCorrection`).

- Each manifest names the version that wrote it. The pass reads backwards until a batch of a version that this deployment had before the loss, so an ordinary restore costs one manifest per partition.
- A mark under `index/` records the end of the pass for all sites. An interrupted pass starts again.
- **Rejected.** Doing it in `ArchiveFollower`: a standby would pass the batches, and skip the correction after a failover. A start by close time misses the corrections of an earlier restore, whose closes are old.
- **Tests.** `feedEndsWithTheCloseOfTheNewerBackupAfterAnAbandonedRestore` failed before. `correctionOfTheFeedOmitsARunWhoseRemovalIsAnnounced` covers a concurrent `archive remove`.
- **Cost.** An index search for each run that an abandoned restore has archived. In a namespace that has ever had a loss, one store call for each new partition leader.
