# A store ten times the memory

## Problem

Earlier measurements of `cold` lasted seconds, on a store that the page cache held. The one long run of 0.1.0 collapsed
after four minutes, for an unknown reason. These runs tested the claims that need time and a large store. Each ran once.

| Claim | Outcome |
| --- | --- |
| 30 minutes at 5,000 steps/s with flat latency, lag and memory | **Missed.** One compaction thread collapsed in minute 3. With two, the last 24 minutes had no stall and flat lag, but a p99 of 163 to 901 ms, and 3.7 s in the last. |
| Twice the saturation rate keeps 80% of the peak | **Missed**: 78%, at 2.7 times the peak |
| Latency is normal 10 s later | Not shown |
| Memory and reads per step are flat with ten times the workflows | **Missed**: reads rose from 0.84 to 1.2 or more |
| The same with ten times the history length | **Missed**: native memory grew to the limit |
| An hour without a fault evicts no node | **Missed**: 11 evictions in 68 minutes. The longest interval without one was 36 minutes. |
| Overload of the whole site evicts no node | Met, for four minutes |
| The gain of the disk cache by itself | Not measured |

The runs that finished checked 380,026 workflow results, and none was wrong. They repeated 64 steps, all in runs that killed nodes.

## Method

The active site had three AMD EPYC guests of 6 cores, with the server confined to 4, and 12 partitions. Each standby site had one
node. The round trip inside the site was about 3 ms, and 40 to 150 ms between sites. Two guests each ran:

```sh
anabranch bench --address A,B,C --workload cold --driver protocol --pollers 192 --population FILE \
    --size 200000 --rate 2500 --warm-up 120s --duration 60s --phases 30
```

A memory cgroup limited each active node together with its page cache. The heap was 400 MiB, `workflow-cache-size` 16 MiB,
`disk-cache-size` 6 GiB and `retained-log-size` 512 MiB. Each failure led to another configuration, by a rolling kill and restart
under load. The data stayed.

| Configuration | Server | Collector | Compaction threads | `store-memory` | Limit, MiB |
| --- | --- | --- | --- | --- | --- |
| A | 71386773 | Serial | One, low priority | 128 MiB | 1,024 |
| B | 71386773 | G1 | One, low priority | 128 MiB | 1,024 |
| C | With the change of 7356ee2e | G1 | One | 128 MiB | 1,024 |
| D | As C | G1 | Two, through `-XX:ActiveProcessorCount=6` | 384 MiB | 1,280, and 1,408 from minute 16 |

D changed the thread count and the memory together, so their separate gains are unknown. No configuration had direct I/O for the
disk cache, the compaction pacer (990c3e7e) or admission by compaction debt (ec36fe94).

## Three failures

**A: the serial collector.** The JVM selects it under a memory limit this small. Five full collections of 200 to 260 ms in 19 s
preceded an eviction of that node for its scheduling delay. The launcher now selects G1.

**B: compaction at a low priority starves.** While the workflows were created at 7,000 steps/s, one node's compaction thread ran for 22%
of the time and waited for a processor for 60%. Two nodes reached 48 files in level 0 and 8 GiB of pending compaction. Write stalls delayed
their event loops by 400 to 600 ms, and they were evicted seven times in 13 minutes. A node that loses its leaders also loses its disk
cache, so it returns with about twice the reads per step, and falls behind again.

**C: one compaction thread is too few.** The guess was that the normal priority would suffice. At 5,000 steps/s and 8 GiB, a node that
keeps up writes about 98 MB/s. The slowest node reached 61 to 81 MB/s, and stalled in minute 2. Its lease expired at least four times, and
it was evicted 143 s after the first stall. Since ab4d6486, a node of four cores has two threads.

## Thirty minutes at 5,000 steps/s

Minutes 1 to 4 are C, 5 and 6 are the restarts, and the rest are D. The data directory is ten times the limit in minutes 1 and 2, and
from minute 10. Latencies are those of the worse load generator. The other columns are those of the worst active node.

| Minute | Steps/s | p50, ms | p99, ms | Lag p99, ms | Anonymous memory, MiB | Data, GiB | Pending compaction, GiB | CPU steal, cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 4,838 | 55 | 986 | 335 | 922 | 10.3 | 4.6 | 0.34 |
| 2 | 4,964 | 51 | 541 | 258 | 923 | 10.7 | 6.9 | 0.23 |
| 3 | 4,090 | 65 | 7,246 | 2,132 | 966 | 9.1 | 8.1 | 0.19 |
| 4 | 3,689 | 195 | 10,846 | 1,065 | 977 | 8.7 | 9.1 | 0.24 |
| 5 | 2,959 | 356 | 9,822 | 4,928 | 1,117 | 8.6 | 9.3 | 0.15 |
| 6 | 3,278 | 406 | 2,859 | 3,123 | 1,143 | 9.8 | 4.9 | 0.37 |
| 7 | 4,923 | 86 | 837 | 287 | 1,146 | 10.8 | 3.6 | 0.17 |
| 8 | 4,965 | 70 | 584 | 283 | 1,150 | 11.5 | 4.9 | 0.25 |
| 9 | 4,966 | 52 | 598 | 278 | 1,158 | 12.2 | 4.0 | 0.23 |
| 10 | 4,802 | 110 | 901 | 335 | 1,161 | 12.8 | 4.0 | 0.82 |
| 11 | 4,827 | 92 | 872 | 304 | 1,166 | 12.9 | 4.6 | 0.65 |
| 12 | 4,970 | 63 | 616 | 289 | 1,183 | 13.4 | 5.6 | 0.29 |
| 13 | 4,984 | 48 | 525 | 278 | 1,188 | 13.7 | 5.8 | 0.12 |
| 14 | 5,001 | 44 | 164 | 293 | 1,189 | 13.9 | 6.1 | 0.11 |
| 15 | 4,999 | 47 | 163 | 328 | 1,193 | 14.6 | 6.2 | 0.14 |
| 16 | 4,995 | 47 | 180 | 321 | 1,200 | 14.6 | 2.7 | 0.16 |
| 17 | 5,006 | 52 | 392 | 328 | 1,202 | 14.9 | 2.7 | 0.19 |
| 18 | 5,001 | 42 | 266 | 285 | 1,202 | 15.3 | 2.8 | 0.05 |
| 19 | 5,001 | 51 | 250 | 260 | 1,202 | 15.6 | 2.7 | 0.41 |
| 20 | 4,931 | 60 | 695 | 328 | 1,211 | 15.8 | 2.5 | 0.70 |
| 21 | 4,949 | 58 | 658 | 297 | 1,211 | 16.0 | 3.0 | 0.40 |
| 22 | 5,000 | 51 | 198 | 265 | 1,214 | 16.3 | 2.2 | 0.16 |
| 23 | 4,970 | 56 | 504 | 267 | 1,214 | 16.6 | 2.7 | 0.44 |
| 24 | 4,937 | 65 | 712 | 315 | 1,214 | 17.0 | 2.8 | 0.64 |
| 25 | 4,927 | 57 | 726 | 305 | 1,214 | 17.2 | 2.9 | 0.46 |
| 26 | 4,985 | 52 | 402 | 291 | 1,214 | 17.5 | 2.9 | 0.50 |
| 27 | 4,978 | 61 | 558 | 276 | 1,218 | 17.7 | 3.4 | 0.48 |
| 28 | 4,966 | 64 | 667 | 299 | 1,222 | 18.1 | 3.1 | 0.57 |
| 29 | 5,002 | 61 | 534 | 345 | 1,222 | 18.3 | 3.0 | 0.54 |
| 30 | 4,727 | 57 | 3,748 | 288 | 1,223 | 18.6 | 3.8 | 0.65 |

Most of the slow minutes of D coincide with CPU steal. One load generator was restarted in minute 30. Memory grew for ten minutes after
the block cache was full, which is why the limit was raised, and then by under 2 MiB a minute. No lower rate was run for long.

## Overload

D, with 19 GiB of data or more. The load generators drifted 30 s apart, so both offered 7,500 steps/s for 92 s, and one did for 30 s before and after.

| Offered steps/s | Completed | Step p99 of 10 s | Loads per step |
| --- | --- | --- | --- |
| 6,500 | 5,156; the highest 10 s 5,555 | 1.0 to 1.7 s | 1.05 |
| 15,000 | 4,335; the lowest 10 s 3,978 | 1.7 to 5.2 s | 1.38 |
| 4,000, afterwards | 4,000 | 74 to 174 ms; twice 356 and 588 ms | 0.86 |

There was no write stall or eviction. The rise in loads per step is the likely cause of the lost throughput.
`bench` waits for its pending operations before it changes the rate, so the first latency sample began 28 s after the overload.
It was normal. To measure recovery, keep one load generator at a constant rate, and overload with the other.

## Costs per step

At 5,000 steps/s, summed over the three active nodes. Device figures include compaction.

| | 40,000 workflows, A | 400,000, C | 400,000, D |
| --- | --- | --- | --- |
| Measured for | 75 s | 90 s | 13 minutes |
| `store`; `cache`, GiB per node | 0.7–1.3; 0.3 | 6.8–7.6; 2.3–2.7 | 11.5–15.9; 3.0 |
| Loads; disk cache hits | 0.82; 0.76 | 0.89; 0.74 | 0.89; 0.82 |
| Device reads | 0.84 | 1.73 | 1.21 |
| KB read; written | 35; 40 | 55; 56 | 56; 57 |
| Active-site CPU, µs | 1,367 | 1,668 | 1,716 |
| CPU of a standby site, µs | 221–235 | 292–309 | 302–317 |
| Anonymous memory per node, MiB | 812–826 | 897–922 | 1,187–1,222 |
| Page cache per node, MiB | 128–207 | 82–111 | 119–200 |
| Median heap after a collection, MiB | 57 | 77 | 80 |

The columns differ in more than the workflow count. The page cache held part of the small population, and the disk cache of C was still
filling. The write-ahead log accounts for 10 KB of the writes in each column.

## Long histories

D, with `--size 1500 --history-events 1500` on each load generator. Creation did not finish in four minutes, so these figures are from its
closed loop, and no result was checked. The history lengths are estimated from the step count.

| Mean events | Steps/s | CPU per step, µs | Loads; hits | Device reads | KB read; written | Anonymous memory, MiB | Page cache, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,200 | 1,467 | 4,606 | 0.71; 0.36 | 1.07 | 62; 51 | 1,261–1,332 | 56–120 |
| 1,400 | 496 | 12,718 | 0.86; 0.31 | 23.7 | 1,728; 97 | 1,315–1,393 | 6–70 |

Each node's memory outside the heap grew by 140 to 165 MiB, in increments of up to 65 MiB. Direct buffers for the larger responses are
a guess; that metric was not recorded. Reads per step stayed near one until this growth displaced the page cache. The nodes made 34 full
collections, and the node with 6 MiB of page cache was evicted twice.

## Without the disk cache

This run failed. The rolling restart killed one node while the evicted one was still at its memory limit. The site lost its lease,
and the namespace failed over 7 s later. The load generators had only the former site's addresses, so their signals were refused,
and a failed run leaves no population file. A graceful failover back took 0.3 s.

The only evidence is from D while its cache filled, at 4,750 to 5,000 steps/s: 2.8 device reads per step when 39% of the loads hit,
and 1.2 when 92% did. The first figure includes the compaction of a backlog.
