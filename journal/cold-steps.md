# Cold steps

## Problem

The target is 800 µs of active-site CPU for a step of a workflow that is not in memory. The last figure
was 2,797 µs, on 4,000 workflows. Such a step is seven calls and four or five commits, where a warm
step is three calls and two commits.

## The workload was not its definition

| Defect | Now |
| --- | --- |
| A million histories took 25 million steps to create, so no run had more than 200,000 | 10 minutes on 3 x 4 cores, 9.5 GB per replica, and `--population` reuses them |
| Signals that met a running step shared the next: 0.77 steps per signal | One step per signal |
| The share of cache misses was not measured. A cache of 200 gave 15 to 20% on 4,000 workflows, and 96% under overload | The protocol worker holds it at 50%, and the report prints it |
| Replacement after 50 signals let replayed histories reach 500 events | Replacement at twice the mean. Replayed histories average 155 to 167 events |
| A slot blocked while its next workflow started, which the report counted as latency | The old workflow takes signals until its successor has started |

One thing is easier than real traffic. All but the 10,000 busiest workflows start with side-effect
markers, which have the payload bytes of steps but lie in one row instead of about 45. They get a third
of the signals at first. The effect on the cost was not measured.

## Changes

Three nodes of 4 cores with 3 ms between them, a million workflows, 2,000 steps/s, three alternating runs.
CPU leaves out compactions and the JIT compiler, whose bursts are longer than a run's 18 s.

| Build | Active µs | p50, ms | p99, ms |
| --- | --- | --- | --- |
| aab3be4 without the prediction | 2,565; 2,676; 2,719 | 92; 70; 89 | 270; 197; 258 |
| With the prediction of evictions (c831dbc) | 2,591; 2,722; 2,744 | 56; 55; 47 | 177; 162; 147 |
| Also whole histories in the cache (04854cd), and larger pages (6677da3) | 2,584; 2,611; 2,438 | 46; 40; 35 | 136; 124; 118 |

- **Predicting evictions** sends a task with its history to a local poll of the normal queue. It removes a
  call and, two times in three, a commit. The guess was a quarter of the CPU. It gained none at this rate,
  where wake-ups dominate, and took a third off the latency.
- **Whole histories in the cache** took a fifth off the background threads, and added 10 µs of collection
  per node. It helps only because traffic is uneven. The run cannot separate it from the page size, which
  saves a call for one history in seven.
- **Compaction** was the largest cost: 43% of a profile with 200,000 workflows. Much of it came from the
  trigger for runs of tombstones, which timer rows put in every flushed file. On a synthetic cold pattern of
  1.8 GB, one run each, compaction cost 246 µs per step and replica with the trigger and 131 µs without.
  journal/compaction.md has the options that were chosen.
- **Collector pauses** were 60 to 75 ms every 7 s on each node, from copying newly cached workflows. A pause
  goal and early promotion made them 15 to 23 ms. See journal/jvm-options.md.
- **Not measured alone**: the filter that saves the input lookup of a cached workflow (737d9ad; lookups were
  1% of a profile), and two fewer copies of a response (a491ee4; 11% of allocated bytes). An attempt on a
  shared machine drowned in other jobs' load.
- **A departed worker's tasks** waited up to 500 ms each for the next announcement. They are now redirected
  at once (aec794a). After a deployment, that concerns the next task of every open workflow.

## Against the baseline

An idle 32-vCPU guest with all nine nodes and the load generator of 7d00b3e, alternating runs of 14 s.
Nine replicas of a million workflows do not fit its disk, so these runs have 50,000, with caches of 32 MiB.

```sh
anabranch cluster up --dir c --wan-delay 40ms..150ms --jvm-option=-Xmx2g \
    --set resources.store-memory=256MiB --set resources.workflow-cache-size=32MiB
anabranch bench --dir c --driver protocol --pollers 512 --workload cold --size 50000 \
    --population pop --rate 2500 --warm-up 36s --duration 14s
```

| 2,500 steps/s | baseline | 7d00b3e |
| --- | --- | --- |
| Active µs | 4,251; 4,034; 3,781 | 2,287; 2,331; 2,665 |
| Standby µs | 1,291; 1,416; 1,280 | 761; 656; 978 |
| p50, ms | 65; 73; 90 | 13; 14; 15 |
| p99, ms | 292; 169; 16,220 | 36; 40; 52 |
| Lag p99, ms | 313; 257; 339 | 216; 231; 215 |

At 6,000 steps/s, 7d00b3e held the rate once, at 1,408 µs and a p99 of 105 ms. Twice it fell to about 4,600
steps/s, with 83 and 90% cache misses. The driver now prevents that feedback, and the runs were not repeated.

## Where the time goes

6bd6a44 on the nodes of 4 cores, 3,000 steps/s, one window of 15 s.

| Work | µs | Roofline |
| --- | --- | --- |
| Data loops: deciding, Raft, peer sockets | 745 | 25–230 for four commits |
| gRPC | 330 | 220–295 for six calls |
| Reading histories | 175 | none counted |
| Memtable inserts | 165 | 290 with flushes and compactions |
| Flushes and compactions | 135 here, up to 600 in other windows | |
| Loading workflows, input lookups, their wake-ups | 145 | none counted |
| Write-ahead log | 125 | |
| Collector and the rest | 75 | |
| Total | 1,895 | 535–815 |

The target is at the top of a roofline that counts no reads and no forwarding. The profile is flat: context
switches are its largest frame, at 9%. Their share falls with load, which these nodes cannot add.

## Thirty minutes

9eb7f43 on three nodes of 4 cores, six standby nodes of 3 and a load generator of 8, all 3 ms apart, with a million
workflows. The target is 10,000 steps/s. Short phases had held 3,000 and failed at 4,000, so the run offered 3,000.

| Minutes | Steps/s | p50; p99 | Lag p99, ms | Cache misses |
| --- | --- | --- | --- | --- |
| 0 to 4 | 3,000 | 50–58; 222–240 ms | 179–258 | 50% |
| 4 to 12 | 1,780–2,184 | rising to 143; 273 s | 335–1,430 | 61–66% |
| 12 to 30 | 2,635–3,678 | 154–211; 287–373 s | 269–460 | 63–77% |

**It failed.** No result was wrong, and no step repeated. The active site used 6.4 cores at first, which is 2,140 µs
per step. The decline began when one node's young collections rose to 105–260 ms, as its heap first grew beyond 2 GiB.
Whether first use of those pages or the host caused that was not determined; `-XX:+AlwaysPreTouch` is the thing to try.
That node then refused 38,791 starts, against under 2,000 for each other node. The run had the driver whose misses rise
with latency, but the corrected one also reached only 3,115 of 4,000 steps/s afterwards. Resident memory levelled off
at 4.5 GiB with a heap of 4 GiB at the active site, and was still rising through 2.2 GiB at the standbys.

## The protocol driver against the SDK

Agreement within 15% is **not confirmed**. On `warm` at 1,500 steps/s the SDK cost the server +35%, +6% and -2% in
three pairs, the first with the compiler still running. On `cold`, an SDK worker cannot be told to miss: with 200 cached
workflows it missed 15 to 22% of tasks, and with 8 or 40 it overloaded itself on replays. With 24, on a busy machine, the
SDK cost 2,847 and 3,978 µs and the protocol driver 3,365 and 3,876, at 34 to 37% misses.

## Ten times the workflows, ten times the history

One site of three nodes on 8 cores, 500 steps/s, caches of 16 MiB, a heap of 512 MiB, three phases of one run.
At this rate CPU is mostly wake-ups and compilation, so compare only the rows.

| Workflows x events | Store | Live heap, MiB | Resident, MiB | p50, ms | Active µs |
| --- | --- | --- | --- | --- | --- |
| 10,000 x 150 | 0.24 GB | 29–30 | 660–735 | 14–16 | 6,700–7,600 |
| 100,000 x 150 | 1.1 GB | 29–30 | 651–1,001 | 15–16 | 6,600–7,200 |
| 10,000 x 1,500 | 1.0 GB | 29–30 | 608–641 | 36–48 | 8,200–9,100 |

The heap is flat, and ten times the bytes take under three times as long. The resident 878 and 1,001 MiB of
two nodes are unexplained: on another machine the same case had 629 to 654 MiB.

## The redesign after 0.1.0

The main number is the highest rate with a p99 of 50 ms, divided by the active site's cores. Its target is 830.

### The workload was still too easy

Since 0998b2c, histories are written step by step, four fifths of the signals are uniform, and no operation
waits for another in the load generator. Figures above this section cannot be compared with those below.

### Changes

| Commit | Cost that it removes | Design |
| --- | --- | --- |
| 8dcc9e3 | A load read the head, scanned for later transitions, and looked up the signal's ID. Each task timeout moved a timer row. Under load, a workflow was evicted and loaded again within one step. | The head is written once, at the end of a step, with hashes of the input IDs. A workflow in mid-step stays in memory, and a reused slot row names it for the next leader. A workflow that was loaded for one step is evicted first. |
| dd284ef | A history read was a scan | [Extents](extents.md) |
| 83bb471 | Every read first wrote the buffered rows to RocksDB, so under `cold` the buffer merged nothing | Reads consult the buffer, and a separate thread drains it |
| 6d869a0 | Compactions of all replicas competed with requests at the same time. The JIT compiler never settled. | [compaction.md](compaction.md#pacing), [jvm-options.md](jvm-options.md#recompilation) |
| 7a92738 | Copies of history bytes, and decompression of a large block for one head | Slices, and blocks of 4 KB |

### The gain of each change

One site of three nodes on 4 cores, 10,000 workflows, 2,000 steps/s. Each cell has one run on each of four 8-core
guests, in the same order. All builds had the new JVM options. Each row includes those above it.

| Build | Active µs | p50, ms | Loads per step |
| --- | --- | --- | --- |
| Before | 2,173; 1,872; 2,310; 2,106 | 963; 103; 1,293; 433 | 2.34; 1.12; 2.43; 2.20 |
| Sealed head | 1,786; 1,812; 1,859; 1,851 | 77; 29; 202; 91 | 0.82 |
| Extents | 1,721; 1,789; 1,822; 1,906 | 28; 36; 76; 65 | |
| Write buffer and paced compaction, with unrelated changes to replication | 1,724; 1,677; 1,865; 1,740 | 64; 68; 98; 74 | |
| Slices and 4 KB blocks | 1,783; 1,762; 1,811; 1,767 | 36; 58; 146; 101 | |

Only the sealed head gains more than the noise: 14% of the CPU, mostly because a saturated node no longer
loads a workflow twice in a step.

### The main number

Three sites on an idle 32-vCPU guest, alternating runs, with the command in docs/performance.md.

| | 0998b2c, the server of 0.1.0 | 383f005 |
| --- | --- | --- |
| Steps/s per core | 322; 237; 250 | 306; 276; 276 |
| Active µs at 3,000 steps/s | 2,242; 2,336; 2,451 | 1,917; 2,136; 1,954 |
| Standby µs at 3,000 steps/s | 646; 1,205; 1,417 | 465; 623; 454 |
| Disk reads per step | 1.8–2.1 | 0.8–1.8 |
| KB written per step | about 21 | 29–43 |

**The main number has no established gain**: the new runs lie inside the range of the old ones. CPU per step fell by 16%
at the active site and by more at the standbys. The additional writes probably come from an unrelated change, which
copied each transition into its origin log row.

The same comparison with 56b50cb, which also has admission control and copies transitions only while a site lags:

| | 0998b2c | 56b50cb |
| --- | --- | --- |
| Steps/s per core | 225; 184; 338 | 204; 322; 291 |
| Active µs at 3,000 steps/s | 2,423; 2,291; 2,232 | 1,815; 1,918; 2,010 |
| Standby µs at 3,000 steps/s | 698; 675; 596 | 497; 479; 422 |

The host delayed the processors in the first two runs of 0998b2c. In the first run of 56b50cb, a phase at 2,711 steps/s had a p99
of 12 s and refused requests on a quiet host. No run of 0998b2c did that, so it can be a regression. Untested suspects: a write
stall behind the rate limit or the low priority of compactions, and the admission limit.

### Why it is missed

At the highest rate that holds the p99, the site uses little more than half of its 12 cores. So there are two gaps: a step
costs about 1,950 µs where the target needs 1,200, and the tail latency fails long before the cores are busy.

The profile is flat: data loops 30%, background reads and writes 20%, gRPC 19%, the write-ahead log 3%, the collector 3%.
A step allocates about 400 KB. The design assumed that storage was the larger part, and it was not.

### What did not help

Single runs with phases of 5 s, on guests whose speed varies, so only a large gain would have shown.

| Attempt | Result |
| --- | --- |
| Reading the history while the task's start commits (c63737f, removed in dafc194) | No visible change |
| One or three data loops per node | p99 of 45 to 300 ms at 4,500 steps/s, in no consistent order |
| gRPC on the data loops | Worse |
| A minimum loop cycle of 0, 0.4 or 1 ms | No visible change |
| Reusing compressors in the load generator | Its CPU stayed at about 1,700 µs per step |

At 4,500 steps/s, several of these runs had stalls of seconds in which a lease expired. No result was wrong. The cause was not
found; the guests' disks are a suspect.

## The second redesign

| Commit | Change | Gain by itself |
| --- | --- | --- |
| ffad8dfa | [A disk cache](extents.md#the-disk-cache) with the head and the history in one slot | 15% of the CPU |
| 6b40c1f3 | [No trap limits](jvm-options.md#recompilation) | 10% of the loops' CPU |
| 3e29259b | [Fewer cycles per call](socket-loops.md#fewer-cycles-per-call) | A third of the p50, and half of the p99, on a busy loop |

### Why the profile is flat

A random walk over 2 MB takes 224 ns per load on these guests, as long as one over 64 MB: under load they have no usable third-level
cache. A loop's code does not fit the second level, so each cycle fetches most of it from memory. That fits a loop that is as busy at
1,700 steps/s as at 2,400, and an engine that is ten times slower in a node than in its micro-benchmark. The guests have no
performance counters with which to confirm it.

The cost per step therefore falls with the rate: 1,763 µs at 3,000 steps/s, 1,282 at 4,500 and 1,007 at 6,750.

| At 6,750 steps/s, 3e29259b | µs per step | Roofline |
| --- | --- | --- |
| Data loops: deciding, Raft, peer sockets | 420 | 25–230 for four commits |
| gRPC, with parsing and routing | 215 | 195–255 for 5.2 calls |
| Memtable inserts, flushes and compactions | 260 | 290 |
| Reads | 85 | none counted |
| Write-ahead log | 45 | |

### The tail

The main number did not follow the CPU. Alternating runs on an idle 32-vCPU guest, in steps/s per core:

| Old | New |
| --- | --- |
| ba58fae: 263; 291; 250 | 3e29259b: 356; 250; 375 |
| 0998b2c: 263; 250; 291 | bb76733d: 250; 237; 322 |

The p90 stayed near 20 ms while the p99 jumped between 23 and 110 ms at the same rate. The guesses were the collector, whose pauses
were only 5 to 10 ms, the scheduler, and the load generator's connections. A probe that synced one block every 20 ms found it: in the
second comparison, every phase of the new build that failed had a sync of 27 to 62 ms, and its phases without one had a p99 below 30 ms.

Writing 2 GB caused no such stall, and deleting it caused one of 25 ms per 128 MB. The file system discards freed blocks
synchronously, and a compaction deleted all its inputs at once. RocksDB now truncates them in steps of 4 MiB (3cc45c0c).


**That did not remove the stalls.** With it, 13 of 19 phases still had a sync above 15 ms.

| | 0998b2c | 3cc45c0c |
| --- | --- | --- |
| Steps/s per core | 250; 250; 250 | 375; 250; 356 |
| Active µs at 3,000 steps/s | 2,570; 2,208; 2,223 | 1,886; 1,759; 1,707 |
| Active µs at 4,500 steps/s | 1,878; 1,897; 1,938 | 1,527; 1,452; 1,466 |
| Standby µs at 4,500 steps/s | 700; 711; 696 | 431; 395; 377 |
| p50 and p99 at 4,500 steps/s, ms | 31, 77; 22, 91; 23, 98 | 17, 45; 15, 59; 15, 66 |

The new load generator has two workers per node and the old one has one. Its gain alone was not measured.

### Next

- Trace the block device during a stall. Nine nodes share it, and the remaining suspects are deleted log segments, a fixed cost
  of each discard, and nine flushes at the same moment. One run held 6,750 steps/s at a p99 of 68 ms on 57% of the cores.
- On a large store, compaction is the limit. See [large-store.md](large-store.md).
