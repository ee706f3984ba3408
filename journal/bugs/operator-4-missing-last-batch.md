# A missing last batch read as NOT_FOUND, and retention deleted its runs

**Found by** a tester (a model) of the operator's tools, on real processes.

**Symptom.** The node logged the missing batch, deleted its run, and then answered `NOT_FOUND`.

**Cause.** Reads took the number of batches from a listing, which looks complete after the loss of the last ones. Retention trusted the marks meanwhile.

**Fix.** A read asks the partition's leader for its position, and at a standby also the active site's. A listing and a probe of the next number can only raise that count. In each round, a leader adopts the counts of the other sites, so a site
that never saw the batch knows of it. Every append checks its predecessor, so `archive remove` cannot take the lost number. Retention waits while the last round has failed, and [reads each run back](operator-3-archive-identified-by-url.md).

**Options.** The extent as a record of the replication log would reach every site in order with the deletions, but needs a record without a workflow. An object with the extent can be lost together with the batch.
A standby that has had no round since the upload, and cannot reach the active site, [needs the index](lost-batch-exposes-another-version.md).

**Tests.** `ArchiveLossTest.runOfAMissingLastBatchStaysStored` and `missingLastBatchIsDataLossAtEverySite`.

**Cost.** A search has two more store calls and one call of a leader. An unreachable site delays a round, and if it is the active one a read, by 1 s. A list needs the local partitions' leaders.

**Why the simulator and `check` missed it.** The one case with a missing last batch checked uploads only. Neither had an archive in its random runs.
