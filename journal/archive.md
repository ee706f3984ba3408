# The archive of closed runs

**Problem.** Customs records must be kept for seven years, which would take 6.6 PB per site. Closed runs must move to object storage, and none may be lost on the way,
through changes of leader, forced failovers, stranded tails and outages of the store.

## Where progress is recorded

Only the chosen option was built. The others were rejected on paper.

| Option | Verdict |
| --- | --- |
| An "archived" transition per run | Replicated for free, but it adds a record kind, and a write at three sites that can fork a closed workflow after a failover. |
| A queue row per close, which the active site deletes | A site with a stale directory writes no row, and so loses the run. The absence of a row must not mean "archived". |
| A close-time cursor that standbys adopt | A stranded close lies behind the cursor at the site that stranded it. After a failback it would count as archived. |
| Marks at each site, and nothing shared | Safe, but each failover uploads everything within the retention again: 50 million runs at 200 per second and 3 days. |
| **The log in the store is the shared record** | Chosen. It needs no peer message and no transition. |

Each partition has one sequence of batches, created with `If-None-Match`. Every site's leader reads new manifests and writes a mark into the value of the run's retention row.
The active leader uploads the unmarked rows, and retention deletes only marked ones. Consequences:

- A stale leader, a rival site and a lost reply all look the same: the number is taken. The writer reads that batch and scans again.
- The feed's cursor is one number per partition, and a late run is simply in a later batch.
- Standbys exercise their credentials all the time, so a wrong one is found before a failover.
- No scan position is stored. A new active leader rescans the keys of the retention table, which cannot be wrong. That scan was not timed on a large table.

A stranded close is never confirmed (R9), so "archive once confirmed" would have kept it for ever. It is archived once it is settled at all sites, or a confirmed transition descends from it.

## One object per batch

With a separate manifest, a crash between two writes leaves a data object that nothing names. It holds payloads, and a removal would not find it.
The manifest is therefore an extra field of the exported message. It is JSON, so that a reader needs no schema of ours.

A removal overwrites a run with a padding field of the same length, so other runs keep their offsets. It first takes the next batch number itself. That defeats an upload that read the run before its deletion.

## The index

Blocks of 16, 256, 4,096 and 65,536 batches map key hashes to batch numbers. Each level has 16 times as many shards, so every object has about the size of 16 batches' keys.
The objects derive from the batches and never change. No root pointer exists, so writers need no agreement, and a reader falls back to the level below.
A search reads at most 15 objects per level, and one more per 65,536 batches (45 days at a batch a minute).

## Measurements

All on 3 cores of a shared machine with a load average of 80, against SeaweedFS 4.18 on the same cores. A remote store adds about five sequential round trips to a search.

**CPU.** Three sites of one node, 4 partitions. `anabranch bench --driver protocol --size N` closed the runs. Each pass then set a new URL, and divided each node's CPU time until the end of the backlog by the runs.
The first row's first pass includes loading and compiling the S3 client.

| Runs | Active site, µs per run | Each standby | Runs per second |
| --- | --- | --- | --- |
| 26,373 of 11 events, 2.2 KB each in the archive | 374, 140, 112, 119, 100 | 150-160, then 27-58 | 5,100, then 8,800-10,500 |
| 9,638 of about 15 KB (`--size 25`) | 333, 247, 248, 256 | 123-128, then 42-76 | 4,600-6,400 |

So 1,000 runs per second take 0.10-0.33 of a core once compiled. The limit, 5% of the main number, is 0.3 of a core on 6 cores and 0.6 on 12. This is an inference:
the main number was not measured with an archive, and followers, which apply one small row per run, are not included. Histories of 100 KB would exceed the limit on 6 cores, by extrapolation.

**Search.** `ArchiveSearchBenchmark` puts 10 million runs into one partition, which is the worst case, with the server's files in memory. Over 200 random runs, the search and the read took 56 ms at the median and 241 ms at most.
That is one run, without the gRPC call. Writing the whole index took 90 s.

**Faults.** `ArchiveIT -Darchive.nodes=3 -Darchive.outage=120` kills each active node, pauses the store for 2 minutes, and forces a failover with held replication, at up to 20 starts per second.
It ran twice, before and after the last fix. The feed had each of 2,982 and 2,713 runs once. Each history equalled the original, was read through the fallback, and replayed in the Java SDK.
That test shortens the retention only after the faults. `RandomArchiveTest` has a retention of 30 s throughout, and passes seeds 1 to 40.
Removing the retention check, the wait for a confirmation and the removal's own batch made five simulator cases fail, at least one for each.

## Wrong guesses

- The SDK's default upload sends its checksum in a trailer. With 8 concurrent writers, SeaweedFS rejected 32 of 480 uploads. With the checksum in a header it rejected none.
- Retention skipped a run whose close was not final, and returned after 10 minutes. I first lengthened the test's timeout. The audit then reported the undeleted run, and a mark now moves the sweep back.
- [An empty mount point](bugs/archive-at-an-empty-mount-point.md) passed for a new archive.

## Not built

- **Backups to a URL, and restores from one.** Sending today's files to a bucket would still be a full copy through one client, and a restore would read every chunk header with a request of its own.
  Parallel, incremental backups need another format: chunks cut by key and named by content.
- **A time after which a deleted payload is in no file of a node.** RocksDB compacts a quiet range at no particular time, so there is no such bound to state.
- **Expiry of the archive.** A lifecycle rule would look like damage. The log needs a recorded first number for that.
