# CPU per cold step, after the fixes of 0.5.0

## Problem

A cold step costs the active site about 800 µs at saturation, against a target of 550 and a roofline of 190 to 450. A standby site costs about 385, against 200.
**Both targets are still missed.** The changes below gain 4 to 6% at the active site, and about 8% at a standby.

## Methods

Everything but [the result](#the-result) ran on six cores of a busy 32-core AMD EPYC guest.

| Method | What ran | Resolution |
| --- | --- | --- |
| Profile | async-profiler 4.1 with kernel frames, on three sites in a closed loop of `cold` at about 2,000 steps/s, and on one site with a core per node at 2,800 | Shares only |
| Mixed cluster | The same three sites with 6,000 workflows. `cluster restart` gave each active node and each standby site its own build. Each thread's CPU time came from `/proc/PID/task/*/schedstat`, over 60 s | With equal builds, the active nodes differed by 1.4%, and `west` took 2.2% less than `central` |
| Replay | Three real log segments, written into `BufferedStore`, `ExtentStore` and RocksDB with new workflow hashes in each pass. Variants ran at the same time | About 1 µs, and 3 for compaction |

Two traps cost a run each. With more nodes than processors, `cluster up` turns off the optimizing compiler, which doubled every figure: give the command `-XX:ActiveProcessorCount=9`.
And sampling allocations together with the CPU added 5% of the profiler's own frames.

## Where the time goes

e259a9e0, three sites, in µs per step. The compiler, which still took 25 to 60, is left out.

| Threads | Active site | Standby site | Of that |
| --- | --- | --- | --- |
| Data loops | 340 | 170 | Active: deciding and staging about 150, replies 55. Standby: parsing 25, folding and indexing 65, head rows 10 |
| Client loops | 148 | | gzip 12, parsing 15, routing 35, the kernel about 45 |
| Reads | 77 | 14 | Active: the disk cache 45 |
| Store writer | 61 | 57 | The memtable's skip list 22 |
| Flushes and compactions | 70 | 70 | LZ4 25. A window of 15 s has between 20 and 140 |
| Write-ahead log | 34 | 26 | |
| Control, shipping, the cache's writer, the collector | 60 | 35 | |

Across the threads, the kernel has 19 to 25% and protobuf 16%. On the data loops, no method outside the kernel has 1% by itself.

## Changes

| Commit | Change | Gain by itself, µs per step and site | Method |
| --- | --- | --- | --- |
| db8bb72d | A follower applies 512 KB at once, not 96 | 17 at each site | Replay: 43.8 to 38.1 per replica |
| db8bb72d | The store's writer sorts its rows, and encodes an extent's rows once | About 4 at each site | Replay: 38.1 to 36.3. Sorting takes what it saves in the insertion, and the flush gains |
| 5ba8744a | The disk cache is read in batches, with Linux AIO | 12 to 15 at the active site | Mixed clusters: background threads, 26.9 to 21.7, 24.0 to 19.5 and 22.5 to 18.7 per node |
| d87713b0 | The meters of a call's phases are in arrays | About 10 at the active site | Profile: 3.1 to 1.8% |
| e15c0f80 | The check of times uses a table of fields | About 5 at the active site | Profile: 1.4 to 0.8% |
| 2d907be0 | Only the postings of changed attributes are built | Not measured. All postings took 0.9% of the active site and 2% of a standby | |

The first four commits together, in mixed clusters, without compaction:

| | Before | After |
| --- | --- | --- |
| One active node, without its control loop | 255; 231; 216 | 241 and 237; 221; 204 and 201 |
| A standby site; the builds changed sites between the runs | 364; 285 | 337; 279 |
| Its compaction, which comes in bursts | 52; 53 | 33; 29 |

The third run had one step of 4.5 s. Its logs were not kept, and the cause is unknown.

### Larger batches at followers

An insertion into the memtable took 2.4 µs, nearly all of it cache misses in the skip list. A buffer of 1 MiB held 320 steps of 12 partitions, so about 27 keys per table, which shared no nodes.
Two thirds of a node's rows belong to followers, and nobody reads those. With 512 KB of one group, a table gets 160 keys at once.

A buffer of 4 MiB gains as much (19.3 to 13.5 µs in the writer), and was rejected. Each young collection would copy its 30,000 objects, and the writer would take a core for 18 ms at a time. Deferred log entries are a few large arrays.

**The gain depends on the load.** About a fifth of these batches' steps met an earlier step of their workflow, which a larger population would not. And a follower still applies after 2 s, so a partition needs 80 steps/s to fill a batch.
With 1,024 partitions and 10,000 steps/s, nothing changes. The cost is about 0.8 ms on a data loop per batch, and up to 512 KB of heap per follower, within 2 s of the node's writes.

### Batched reads

A read of the disk cache woke a thread, notified the device, slept and woke again: about 65 µs. `SlotReadQueue` starts the reads in a later task of the loop, so those of all calls that were waiting share one batch of up to 16.
A single read is still a `pread`. Each completion is handled as it arrives, so a slow read delays no other, and a read that fails in a batch is repeated by itself.
On a loaded loop, a read now starts after the waiting tasks instead of beside them. Submitting from the loop itself was not built: it moves 3% of the CPU to the busiest thread, and `io_submit` can block.

## What did not help

| Attempt | Result |
| --- | --- |
| Sorting with batches of 96 KB | 19.1 against 19.3 µs in the writer |
| Huge pages for `malloc` | 19.2 against 19.3 |
| Blocks of 8, 16 and 32 KB | Flushes and compactions took 22.0, 22.0 and 20.9 µs against 23.1, which ran under the profiler. Each read of a head would fetch more from the disk |
| LZ4 with acceleration 16 | No less CPU, and half as many bytes written again |
| No memtable filter | 1.5 µs less in the writer, and slower reads |
| Direct I/O for flushes and compactions | A head read took 29 µs, not 7 to 16 |
| `-XX:AllocatePrefetchInstr=1` or `3` | The guess was that 190 KB of garbage per step evicts the loops' code. Within the resolution, in three mixed clusters |

Two ideas were dropped after counting. The origin log has 156 bytes per step, 5% of the total, because it refers to the transitions. Rows that are soon overwritten already merge in the buffer.

## What stands in the way

Incorrect throwaway builds give upper bounds. They ran in one mixed cluster at 2,719 steps/s, with the changes above. With equal builds, a standby took 344 and 353 µs in the next run, at 2,484.

| Ablation | µs per step, with compaction and the compiler |
| --- | --- |
| A standby's followers apply nothing | 274 |
| A standby stores transition rows only: no load, fold, head or index | 202 |
| An active node's followers apply nothing | 9% less than its neighbor, without compaction |

**A standby** reaches 200 µs only if it folds nothing. The fold detects forks and maintains the timer, task and visibility indexes, which let a site take over without work per workflow. Shipping the head and index rows
would keep that, but those rows cost about 35 µs to store, and change the protocol between sites.

**The active site** needs 200 µs less. The whole store has about 125 left, and removing the followers' share of it would not suffice. The rest is six calls, four commits in series and 16% of protobuf, each spread over hundreds of methods that run with cold caches.
Longer loop cycles save 6 to 11%, and [cost 25 to 30% of the median latency](socket-loops.md#loaded-loops-are-no-longer-paced), which decides the main number. For that reason, wake-ups of the client loops were not deferred either.

## The result

e77c8cae against 5ba8744a, which adds the first four commits, alternating on an idle 32-core AMD EPYC guest:

```sh
anabranch bench --cores 6 --dir sites --population pop --workload cold --size 8000 --driver protocol --pollers 256 \
    --rate 0,3500,0 --concurrency 512 --duration 13s --warm-up 22s \
    --set resources.store-memory=192MiB --set resources.workflow-cache-size=8MiB
```

| Three runs; a run has two closed-loop phases | Before | After |
| --- | --- | --- |
| Steps/s, closed loop | 5,915, 5,947; 6,484, 6,102; 6,653, 6,619 | 6,594, 6,706; 6,816, 6,362; 6,677, 6,998 |
| Active site, µs per step | 892, 888; 832, 880; 804, 804 | 803, 792; 792, 843; 792, 766 |
| One standby, µs per step | 390, 359; 393, 397; 353, 344 | 387, 347; 346, 320; 343, 310 |
| Allocation at the active site, KB per step | 200 to 203 | 192 to 196 |
| At 3,500 steps/s: p50/p99, ms | 12.1/46; 9.4/34; 9.0/38 | 9.6/40; 8.8/29; 8.3/32 |
| At 3,500 steps/s: active site, µs per step | 1,380; 1,374; 1,345 | 1,362; 1,348; 1,325 |
| Time that the guest's processors waited for the host, s | 14.9; 0.7; 0.8 | 1.6; 0.8; 0.7 |

The means are 850 and 798 µs at the active site, or 830 before without the disturbed run, and 373 and 342 at a standby. **The ranges of the totals overlap.** Those of the changed threads do not: at the active site,
reads fell from 67–74 to 51–56 µs, and the store's writer from 69–78 to 60–64. No result was wrong.

At 3,500 steps/s the gain is under 2%, because reads rarely wait together. A step then costs 550 µs more than at saturation: 235 in the data loops, 150 in the client loops and 85 in the log's writer, which all run smaller batches.

`warm` ran in one mixed cluster: 101 µs per active node before, and 99 and 97 after; 140 per standby site before, and 137 after. The other workloads were not run.
