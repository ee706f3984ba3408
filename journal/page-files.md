# Replicated page files

**Problem.** Each step's history passes through every level of RocksDB: 57 KB were written per step at 18 GB (`large-store.md`). A model predicts 9 KB if histories are updated in place.
This entry covers the layer that replicates such pages.

| Decision | Rejected on paper | Reason |
| --- | --- | --- |
| Each page has a checksum, so it holds 4,092 bytes | Only the service's checksums | Followers and copies cannot check those, so a copy would spread a leader's corrupt page |
| A write waits in memory for older queries | The service delays reuse, and repeats a read that overlaps a write | Every reader would need that logic |
| A backup preserves old pages in a temporary file | The same wait | A backup can take hours |
| A start replays pages up to the applied entry | Rewinding the applied entry | The rows would be no state until the replay ends |
| A replica whose rows are ahead of its log copies all pages | Applying only entries that are synced locally | Every commit would wait for the leader's own disk |
| A copy skips pages that the log has written since the request | Pausing the applier, as the copy of rows does | That allows one chunk in flight. The repair of a leader needs the same rule |

## What each rule prevents

`RandomFaultTest.keepsAcknowledgedPages`, 45 seeds, with one rule removed:

| Removed | Failed seeds |
| --- | --- |
| The sync of the page files in a checkpoint | 45 |
| The replay at the start | 30 |
| The copy after the log has lost an applied entry | 1 |
| The skipping of overwritten pages in a copy | 0, so `PageFaultTest` has a case with delayed chunks |
| The wait for the local log's sync | 0 |

The last result contradicts the abstract model, which had no Raft. A written page is committed, so every later leader sends its entry again. The wait stays for the case that a majority has lost data,
and `PageFaultTest.leaderWritesNoPageBeforeItsOwnLogHasTheEntry` fails without it.

## Batched writes

A C program wrote random pages of 16 files on ext4, on a virtual disk of a shared 32-vCPU guest. Three runs each; the CPU is the calling process's.

| Method | CPU µs per page |
| --- | --- |
| `pwrite` with `O_DIRECT` | 17.0, 16.8, 18.2 |
| Through the page cache, with `sync_file_range` | 7.2, 7.0, 6.9 |
| Linux AIO, 8 per call | 5.1, 6.0, 5.4 |
| **Linux AIO, 32 per call** | 4.1, 3.9, 4.0 |
| Linux AIO, 128 per call | 2.9, 3.0, 3.1 |
| 32 per call, into space from `fallocate` | 9.5, 9.6, 9.9 |
| 32 per call, into holes | 9.3, 10.0, 10.2 |

A sync of the log waits behind the writes that the device already has, so a call has 32. `fallocate` gains nothing over a hole, so a file grows by writing zeros: a sixteenth of its size, at most 8 MiB.
The page cache would write a checkpoint's pages in one burst. Docker's default profile forbids `io_uring`, which was not measured.

In Java (`DiskBenchmark`), with the checksum, a page takes 13.4, 12.5 and 13.4 µs singly, and 4.6, 4.5 and 5.0 in batches. A read of four pages takes 26 to 28 µs.

**The device is the limit of a local benchmark.** It has one queue, which serves about 75,000 requests of 4 KiB a second for all processes together, or 26,000 of 64 KiB.
Nine replicas that each write one page per step fill 60% of it at 5,000 steps/s.

## The rate of a copy

The fixed 64 MiB/s needed three hours for 600 GB, on an idle site too. A source now reports with each chunk whether its commits are slower than before the copy, and the receiver's one rate rises or falls.

| Rejected on paper | Reason |
| --- | --- |
| The receiver measures the latency | It leads no partition while it catches up |
| A limit on the chunks in flight | A silent leader would hold all of them until the timeout. A slow fetch lowers the rate instead |
| `PacingBudget` | It paces a node's own work, and the receiver must divide one rate among many sources |

`CopyBenchmark` copied 2 GB during 1,000 commits a second, with all three nodes in one process on three shared cores. In its one run the copy reached 74 MB/s, and the commits' p50 and p99 went
from 0.5 and 3.6 ms to 0.9 and 7.9. The margin above 1.4 times the baseline was then 0.3 ms, and is now 1 ms. That was not measured again, so **500 MB/s has not been shown**.

Later, one of three real nodes was wiped during `cold`. The store had incompressible signals of 20 KB. One run each; the p99 is the median of each second's p99.

| Data | Cores; steps/s | Copied | MB/s | Step p99 before; during; worst second, ms |
| --- | --- | --- | --- | --- |
| Rows | 18 idle ones; 1,500 | 1.7 GB | 155 | 16; 20; 74 |
| Rows | 3 shared ones, with the load generator; 200 | 0.8 GB | 65 | 17; 57; 123 |
| Mostly pages | The same | 1.6 GB | 95 | 16; 29; 123 |

The run with 10 GB of pages on idle cores timed out while it [wrote its data](history-blocks.md#which-histories-are-packed). The 1.5 GB of the last row took 2.3 GB of pages, because a block holds few such signals.

## Wrong guesses

- **A copy must wait for the newest entry of its chunks,** as that of rows does. Seeds 42 and 70 deadlocked: the next leader could commit that entry only with the copying replica. Pages that are ahead of the rows are harmless, so the wait is gone.
- **Seeds 222 and 291 fail because a repair gives up.** The test was wrong, also in seed 502: more than 200 links committed without an acknowledgement, and it had the hashes of the last 200 only. It now follows each link's parents.
- **A missing page file shows as corrupt pages.** A page beyond the end has zeros, which are valid, so a copy would have spread them. A checkpoint now records the file's size.
- **Some peer has the whole range of a repair.** With different corrupt pages on three replicas, each peer refused it, although every page had two good copies. A repair now covers one run of corrupt pages, and merges the peers' intact ones.
- **Chunks should shrink with the rate.** On a link with a round trip of 2 s that halved the rate again, and `SlowLinkCopyTest` failed.

## What remains

- `RandomFaultTest.keepsAcknowledgedPages` ran on 900 seeds before the batched writes. None lost or changed a page. Seed 1032 fails because neither group committed more than the 200 links that the test requires.
- A replica whose rows are ahead of its log after a power cut copies all its pages.
- `check` corrupts log and table files, but no page file.
- A copy starts again after a restart of its receiver. Comparing checksums would let it omit unchanged pages.
