# The upload of one large run crashed each leader of its partition

**Found by** a tester (a model) of the limits, on real processes.

**Symptom.** 1,100 activity results of 1 MB made a history of 1 GiB. Its upload exhausted the heap of each leader in turn, also after restarts.

**Causes.** Only signals and the completion of a workflow task checked the history limit. Uploads, reads and removals held a whole run in memory.

**Fix.**

- `HistoryLimit.enforceMargin` runs after every decision, and terminates a run that grows 4 MiB or 4,096 events beyond the limit. The margin keeps what 0.4.0 promised: the next workflow task can still close a run that has crossed the limit.
  It applies from format version 5, so `OversizedHistoryScenarioTest` now builds its history at version 4, and then upgrades.
- A history is read in pages of 2 MiB. One above 8 MiB goes to a file in the data directory, from which the store's client streams it. Offsets have 64 bits.
- A read first streams the run once to verify its checksum, and caches the offsets and checksums of its segments of 2 MiB. Each page reads one segment. The scan outlives the call, so a retry benefits from it.
- A removal streams the kept runs, and drops removed ones at the end of the batch.
- Siblings: the timeout of a PUT grows with its size, one store can hold only a quarter of the upload memory, and a list keeps 256 KiB per partition.

**Options.** Parts in several objects or batches would give existing readers of the feed a truncated history. A multipart upload needs no file, but leaves parts behind after a crash, and needs another permission to delete them.

**Tests.** `HistoryLimitTest`, `SingleSiteArchiveTest.historyAboveTheBatchSizeIsArchivedAndReadInPages` and `listPageOfLongIdsIsBoundedInBytes`.

**Cost.** Each page of an archived history searches the index again, and the first read downloads a run twice. A history above 8 MiB needs its size on the leader's disk, and waits while that is full.
Protobuf libraries cannot parse a batch above 2 GiB, and S3 refuses a PUT above 5 GB. Only a run of an earlier release can be that large.

**Why the simulator and `check` missed it.** Their histories are small, and the simulator has no heap limit.
