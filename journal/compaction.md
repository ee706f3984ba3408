# Compaction

## Problem

A history is written once and rarely read, but RocksDB rewrites it at every level, on nine replicas.
The first benchmarks ran for 10 s and put flushes and compactions at 85 µs per step. After a minute
they were 100 to 200 µs, on a store of only 200 MB. On `cold` with 2.4 GB they were 43% of all CPU.

## Method

Compactions come in bursts, so a window of 20 s cannot compare options. A program instead replayed one
real 64 MiB log segment into the store, with new workflow hashes in each pass, a flush per segment and
the trims of the origin log. It read the CPU time of RocksDB's threads, and then timed a short scan and
a missing key. Dividing the memtable, file and level sizes by 16 gave the shape of a store of 20 GB.

## Options

One run each on an 8-core guest, per step **and replica**, in the shape of 20 GB. Rewrites are the
bytes that compactions wrote, over the final size. Peak is the largest size of the directory over the
size of the data.

| Options | Compaction, µs | Rewrites | Bytes | Peak | Read, µs |
| --- | --- | --- | --- | --- | --- |
| Before: levels 10x apart, 4 files in level 0, Zstandard in the last level | 69 | 9.9 | 759 | 1.12 | 67 |
| The same with LZ4 | 56 | 9.4 | 812 | 1.12 | 85 |
| LZ4, levels 4x apart, a base level twice as large, 8 files | 43 | 7.8 | 816 | 1.14 | 72 |
| **The same with 12 files** | 37 | 6.7 | 816 | 1.16 | 74 |
| 16 files, and the base level doubled again | 38 | 7.0 | 815 | 1.28 | 73 |
| Universal, incremental, 50% size amplification | 26 | 4.5 | 817 | 1.35 | 87 |

**Universal compaction is the cheapest, and was rejected** (f3bc3c3, removed in 6575891). With five
other settings, and with this one in a small store, the peak was 2.0: it falls back to a full
compaction. At 18 TB per site, that reserve costs far more than the third of a core that it saves at
10,000 steps/s, and a full disk stops all replicas at about the same time.

The same argument favors Zstandard for a large store. RocksDB counts `compression_per_level` from the
first level in use, so the last entry applies only when all seven are in use, above roughly 200 GB. No
store of that size has been run.

The old and the chosen options side by side, three times, for 2.5 million steps or 2 GB:

| Per step and replica | Before | After |
| --- | --- | --- |
| Compaction, µs | 29.3, 27.4, 28.1 | 9.4, 9.1, 8.4 |
| Bytes | 760 | 817 |
| Read, µs | 59, 42, 62 | 84, 98, 71 |

Reads pay for it: level 0 ended with 10 files instead of 2, and a read probes the filter of each.

## Two smaller causes

| Cause | Evidence | Change |
| --- | --- | --- |
| A run of 4,096 tombstones marked a file for compaction | On `cold` every flushed file has such a run, in the timer table. A synthetic cold pattern cost 246 µs per step and replica with the rule and 131 without (one run each). On `warm` the rule made no difference. | Only a file that is half tombstones is marked |
| The 64 MiB memtable filled just before the checkpoint of each 64 MiB log segment | Level 0 held files of 31, 4, 31, 4 MB, so it was compacted at 210 MB instead of 420 | Three memtables of 85 MiB instead of four |

Replicas receive the same writes, so they compact at the same time. In an overload run on nodes of 4 cores,
three compaction threads took the throughput to 61% of its peak for a minute. Such a node now has one. The
run was not repeated.

## Pacing

Under an overload of `cold`, compaction took 250 to 490 ms per second on each node, on all replicas at once. Compaction threads now
have a low priority, their writes have a rate limit, and each node draws its level 0 trigger between 10 and 14 files. The gain
could not be told from noise in [runs of under a minute](cold-steps.md#the-gain-of-each-change).

The first rate limiter tuned itself (6d869a0). That was a mistake: a quiet node lowered the limit, and the flushes of the next burst
then stopped writes for over 6 s. The limit is fixed since 9d8e745.

The low priority was a mistake too. On saturated processors, a thread at nice 19 was runnable for seconds without running, possibly with
RocksDB's mutex. On a store of several GB, level 0 then reached 48 files, the stall blocked every loop, and leases expired. The limit on writes
did nothing: it had to be high enough for flushes, and a compaction still took 60 to 80% of a core while it ran.

| Now | Why |
| --- | --- |
| Normal priority | No priority inversion |
| `CompactionPacer` limits reads to the pending bytes over 45 s, and doubles that for every two files in level 0 above 20, or 15 since 0.5.0 | A flush reads nothing, so the limit can be low |
| Starts and signals are refused in proportion, from 60 to 90% of the debt at which RocksDB slows writes | A stall also stops the steps in progress |
| The control loop may buffer 16 times as much as a data loop | Leases and Raft heartbeats of the metadata groups continue in a stall |

In ten minutes of overload on nodes of 3 cores, samples of the compaction thread rose evenly from 10 to 27% of a core. The refusals and the
control loop's buffer have unit tests only. A node judges by its own debt: replicas store the same rows, and one slow follower must not stop
a site. The size of the write buffer is not a signal, because it grows only once the stall has begun.

Release 0.5.0 paces flushes too, and runs them at nice 5 ([stalls.md](stalls.md)).

## Deleted data on an idle node

RocksDB compacts only in response to writes, so a node kept the space of deleted workflows until new ones arrived.
`RocksReclaimer` counts the deleted bytes, and compacts the store once they are a quarter of it.

## Wrong guesses

- **LZ4 in the last level seemed slower than Zstandard**: 61 against 37 µs. The options still set level 1
  for that level, and RocksDB reads a positive level as LZ4HC. A first series of 25 runs was useless.
  One rewrite costs 5 µs with LZ4, 10 with Zstandard and 13 with LZ4HC.
- LZ4 with acceleration 4 and blocks of 32 KB each changed the CPU time by less than the noise. They
  changed the size by +4% and -3%.
- No compression in the upper levels saved 2 µs in the flush and lost 3 in the compaction.
- Blob files would write a transition once. They were not tried: each value is compressed alone, which
  loses the repetition between events that the footprint depends on, and a history read becomes a read
  per transition.

## Footprint

The size of a stopped node's table files, less the `data` of every payload in its events, per event.
Keys, head rows, indexes and payload metadata all count. The target is 60 bytes.

| Workload | Events | Uncompressed | On disk | After a full compaction |
| --- | --- | --- | --- | --- |
| `warm`, Java SDK | 0.5 to 0.6 million | 160, 155, 155 | 41, 48, 48 | 41, 39, 39 |
| `cold`, protocol driver | 2.0 to 2.2 million | 196, 197, 207 | 58, 57, 55 | 52, 52, 55 |

The payloads are incompressible, so they hide nothing. Zstandard would save about 8 bytes more.
