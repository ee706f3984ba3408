# History blocks

## Problem

At 600 GB per node, RocksDB rewrites each step's history at seven levels. A model gave 23 KB and 186 µs per step and replica, and `large-store.md` measured 57 KB per step at 18 GB.
The [page files](page-files.md) let a service keep bytes in one place. The question was what to put there, and when.

## Options

| Option | Page I/Os per cold step, nine replicas | Outcome |
| --- | --- | --- |
| A. Head and history in pages, rewritten at each step | About 10, computed | Not built. The test machine's disk does 75,000 I/Os per second for all nodes together, and page writes queue ahead of log syncs. At 5,000 steps/s, A would take two thirds of that. |
| The open frame inside the head row, and full pages written once | About 2, computed | Rejected on paper: 3 KB of incompressible head per step pass through RocksDB, which is no less than today |
| **B. New transitions stay rows, and a background job packs them** | Under 1 at 32 KiB, computed | Chosen |

B has other advantages. Packing is optional for correctness, because readers merge rows and blocks. So the migration of old data is the same job, a lost request harms nothing, and no request waits for a page.
The simulator's ledger still sees every transition as a row.

## Measurements

`cold` with 8,000 workflows of 150 events on 6 cores, closed loop, one run each. The store is so small that compaction is cheap, so this shows the cost of packing and little of its gain.

| Packing | Steps/s | Active µs | Store writer | Reads and packing | Page writer | Flush and compaction | Standby µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Off | 4,582 | 1,092 | 80 | 114 | 0 | 154 | 467 |
| At 8 KiB | 3,861 | 1,253 | 148 | 175 | 41 | 50 | 625 |

The host was disturbed in the first run, though little in that phase. These pages were still written without AIO.

One node with 6 cores and 24 MiB of store memory, so that a store of 0.5 GB has several levels. 2,500 workflows of 1,500 events, `cold` at 1,200 steps/s for 60 s. Both variants ran once, at the same time on one disk.

| Packing | p50; p99, ms | Active µs | Compaction µs | KB written per step | Device reads; KB read per step | RocksDB; pages, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| Off | 18; 104 | 3,771 | 57 | 17.8 | 1.7; 1 | 517; 0 |
| At 32 KiB | 16; 54 | 3,533 | 82 | 20.3 | 3.9; 209 | 77; 477 |

**No gain in written bytes was shown.** The minute may have missed the deep compactions of the larger tree. Without packing, the page cache held the whole store, which it cannot at full scale; blocks bypass it.
Packing stays on because RocksDB is a seventh of the size, and the latency was no worse. A run with a million workflows must decide.

**The whole release is slower at saturation than 0.3.0, and packing is the suspect.** `cold` with 15,000 workflows on 6 cores, three alternating runs on a disturbed host: 3,874 to 4,301 steps/s against 4,134 to 4,886,
at a p99 of 733 to 901 ms against 251 to 305. The store writer took 133 µs against 84, and background threads 136 against 104. Packing was not isolated. The guess that 32 KiB would be neutral on a small store was not measured before it became the default.

Data of 0.3.0 with 60 workflows of 900 events was packed under load on three real processes, while two were killed and the third lost its disk. All results were right.

## Which histories are packed

Packing every workflow at 32 KiB was then isolated on `cold` with 8,000 workflows and nine replicas, two runs each. With it: 3,462 and 4,975 steps/s, at 1,522 and 1,048 µs, and 757 and 514 µs at a standby.
Without it: 5,297 and 6,076 steps/s, at 938 and 832 µs, and 420 and 368 µs. It was turned off, and the question was whether a large store justifies the code.

A million workflows take an hour to create. So the memtables, table files, base level and the pacer's time were divided by 32, which gives 1.2 GB the levels of 40 GB. The variants ran at the same time on one disk,
each as one node with one replica, 4 cores and 48 MiB of store memory. The page cache was not limited, which favors rows. Each ran once, in a closed loop, and the ranges are those of its phases of 35 s.

| Workflows x events | Packing | Steps/s | CPU µs | Store writer | Compaction | KB written | RocksDB; pages, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50,000 x 150 | Off | 4,101–4,220 | 775–796 | 20–22 | 97–106 | 24.2–24.5 | 1,248; 0 |
| | At 32 KiB | 4,015–4,155 | 795–831 | 28 | 99–108 | 24.8–25.3 | 786; 595 |
| 4,000 x 1,500 | Off | 1,224–1,284 | The run timed out before its report | | | | |
| | At 32 KiB | 1,597–1,672 | 2,170–2,227 | 24–25 | 44–47 | 17.9–18.1 | 119; 777 |

The short histories then ran one after the other at 1,500 steps/s, with the table files evicted from the page cache every second. The p50 and p99 were 5.5 and 27 ms without packing, and 14.6 and 46 ms with it;
another variant's backlog can have disturbed the latter. A step took 1.13 and 1.24 device reads. After a restart, with an empty disk cache, it took 3.4 and 3.3.
The long histories did not hold that rate with packing (398 steps/s, at a backlog of 15 s), and were not measured without it.

The long histories ran again on three shared cores, with 700 workflows and sizes divided by 128. One run each, with two phases:

| Packing | CPU µs | Reads of histories, and packing | Compaction | KB written | RocksDB; pages, MiB |
| --- | --- | --- | --- | --- | --- |
| Off | 3,207; 2,864 | 1,615; 1,578 | 106; 75 | 21.3; 19.0 | 149; 0 |
| Every 128 KiB | 2,932; 2,336 | 1,477; 1,248 | 61; 62 | 22.3; 23.2 | 59; 107 |
| Every 32 KiB | 2,545; 2,638 | 1,294; 1,389 | 46; 54 | 20.8; 20.8 | 38; 133 |

**Short histories gain nothing, even in a deep tree.** The likely cause is that a row waits 15 steps for its packing, and has passed most levels by then.
**Long ones gain CPU, and no bytes.** Compaction halves, but each page is also written to the log, and once as zeros while the files grow. No run had retention, which would reuse pages.

| Default | Outcome |
| --- | --- |
| Remove packing and the page files | Rejected: at 600 GB per node histories are long, and there packing served a quarter more steps from a RocksDB of a quarter to a seventh of the size |
| A setting that is off | Rejected: an operator would need this entry to choose it, and a namespace has both kinds of history |
| Every 128 KiB | Rejected: a frame holds 56 KiB, so each packing rewrites the rest of the extent twice |
| **First at 128 KiB, then every 32 KiB, and only as an open run begins to wait** | Chosen. `cold` with 150 events stays below the size, and `warm`, `fanout` and `long-history` do not wait |

The first version of that rule ran only where a head row was due anyway. `PackingPolicyTest` showed that it missed a run whose last transition had just written one.

The chosen rule (8a74b41e, cafbd99c) with the same 700 workflows, one run each:

| Partitions | CPU µs | Reads of histories, and packing | Compaction | KB written | RocksDB; pages, MiB |
| --- | --- | --- | --- | --- | --- |
| 8 | 2,864; 2,570 | 1,568; 1,434 | 64; 62 | 20.3; 20.1 | 117; 51 |
| 1 | 2,672; 2,541 | 1,511; 1,469 | 54; 48 | 17.9; 17.0 | 77; 120 |

A partition remembers 256 evictions, and a workflow that returns while it is remembered counts as busy. With 88 workflows per partition, most therefore stay unpacked.
These runs also have the [cheaper write buffer](store-cpu.md). The gain of a quarter in throughput was not measured again with this rule.

With 5,000 workflows of 150 events and sizes divided by 32, a step wrote 18.4 and 20.4 KB, and compaction took 43 and 56 µs. Ten times the workflows therefore wrote a quarter more, and doubled the compaction.
The two runs differ in machine and build.

`check --scenario node-faults` passed on seeds 21 and 22 with every workflow packed at 600 bytes. Each node had about 11 MB of pages.

**Unexplained: a burst of large histories is slow.** On three nodes with 18 cores, writing 6.5 GB as workflows of 50 signals of 20 KB had not finished after 300 s, which is under 22 MB/s. 1.5 GB as workflows of 5 such signals, which are not packed, took 17 s.
On three shared cores both shapes finished without an error, at 14 and 21 MB/s. No run had the large shape without packing. The suspect is that each frame of a backlog makes every replica rewrite the rest of the extent. [A later measurement](long-histories.md#a-burst-of-large-histories) confirmed that.

## Wrong guesses

- **Packing at 8 KiB would cost what it saves.** It cost 160 µs more. The deletion of packed rows makes every replica read and rewrite the extent, and that read merges operands from many files.
  The costs are per packing, and the gain depends on the share of bytes that leave RocksDB. Histories at full scale average 250 KB or more, so 32 KiB keeps about 94% of them out for a quarter of the packings.
- **The reclaimer would not notice.** It compacted the whole store after deletions of a quarter of its size, and packing deletes all that is written. Writes now offset deletions.
- **A repair would fetch a block from one peer.** With different corrupt pages on each replica, no peer had the whole range. It now takes intact pages from several.

## Not done

- The head is still a row, so a wake-up without the disk cache reads the head, the extent, the block's row and the block. The disk cache therefore stays.
- Extents still hold the unpacked rows. A deletion of a whole extent without a read would remove most of the store writer's extra cost.
- Old workflows that take no further steps are not converted. Snapshots between sites still send transitions, not frames.

## Packing against none on the main workload

d5a50784 with the threshold as a system property, on an otherwise idle 32-vCPU AMD EPYC guest, in the order of the rows:

```sh
anabranch bench --cores 6 --dir sites --workload cold --size 8000 --driver protocol --pollers 256 --rate 0,3000 --concurrency 512 \
    --duration 12s --warm-up 15s --set resources.store-memory=192MiB --set resources.workflow-cache-size=8MiB
```

| Packing | Closed loop, steps/s | Active µs | Store's writer; background reads, µs | Standby µs | Disk reads per step | Steps/s per core at a p99 of 50 ms | Wait for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| At 32 KiB | 3,462 | 1,522 | 218; 180 | 778 | 1.46 | 369 | 234 |
| None | 5,297 | 938 | 84; 94 | 411 | 1.03 | 500 | 144 |
| At 32 KiB | 4,975 | 1,048 | 147; 127 | 516 | 1.55 | 430 | 78 |
| None | 6,076 | 832 | 79; 87 | 376 | 1.01 | 452 | 28 |

The threshold of 32 KiB had been chosen on the guess that few workflows of 150 events reach it, and was never run on this workload. The busy fifth of the signals does reach it.
Packing then reads and deletes rows that have just been written. The default no longer packs.
