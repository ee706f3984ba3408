# Stalls of cold steps on one machine

## Problem

The main number was 350 to 660 steps/s per core, while a closed loop reached 800 to 1,100. Single stalls decided the p99, and nobody had traced them.

## Method

A throwaway build logged the end and latency of each step, each loop cycle above 4 ms with its longest task, each slow sync and read, and each safepoint of the nodes and the generator.
A script read `schedstat` of every thread of the active site every 10 ms. It then compared what ran during the slowest 1% of the steps with what ran at all times.
It could also change the threads' scheduling every 2.5 s, so that variants share one deployment and its noise.

All runs are `bench --cores 6` with `cold`, 8,000 or 12,000 workflows and small caches, on an otherwise idle 32-vCPU AMD EPYC guest with Linux 7.3. A node has two cores.

## What the slowest steps met

Shares of one core per node in percent, at all times and during the slowest 1% of the steps. One run at 4,300 steps/s, in which the host took almost nothing, and the range of four such runs with G1.

| | At all times | In the slowest 1% | Its range in four runs |
| --- | --- | --- | --- |
| The data loop runs; is runnable without a core | 66; 27 | 59; 33 | 59 to 62; 29 to 33 |
| The client loop runs; is runnable without a core | 39; 28 | 34; 31 | |
| The log's writer; reads | 13; 13 | 10; 13 | |
| **Flush** | 5 | **19** | 10 to 19 |
| **Compilers** | 5 | **10** | 7 to 10 |
| Compaction | 13 | 16 | 14 to 16 |
| Store writer | 10 | 9 | 9 to 10 |
| Some node is at a safepoint, share of the time | 1 | 3 | 2 to 6 |
| Some data loop is in a cycle above 4 ms, share of the time | 36 | **89** | 75 to 89 |
| Some log sync takes over 4 ms, share of the time | 38 | 27 | 27 to 33 |

**The tail is a queue at the data loop, and not one long stall.** That loop was running or runnable for 93% of the time, at 70% of the saturation rate. A flush or a compilation takes one of the two cores for
hundreds of milliseconds, and the two loops then share the other. The data loop's cycles grow from about 1 ms to 5 or 10, and a step needs a dozen of them. The backlog then drains slowly.

| Suspect | Finding |
| --- | --- |
| Young collections | 10 ms every 1.7 s on each node, at most 40. Nine tenths of a pause copy 20 MB that are in use at that moment, and 0.4 MB of those survive the next collection |
| Other safepoints | Reaching one took at most 5 ms. A remark of 72 ms occurred once, during a warm-up |
| The compiler | Still 4 to 8% of a core after 90 s of load. Each change of the load discarded 15 to 170 compiled methods, and 3 to 10 followed in every 10 s afterwards |
| Long tasks or scans on a loop | None. In over 90% of the long cycles, no task had half of the time |
| Log syncs behind flushes or new segments | Slow syncs were rarer in the slowest steps than otherwise. The writer waited for a core for longer than it ran |
| The generator | Its safepoints took at most 7 ms on a quiet host, and covered under 1% of the slowest steps. Its threads were not traced |
| **The host** | When it took a third of the machine's CPU time, the p50 at 4,200 steps/s was 105 to 405 ms. No change of the server helps there |

The conclusion of [the earlier trace](tail-of-cold-steps.md#the-tail-is-the-body), that flushes do not matter, was drawn when loops were paced and the p50 hid them.

## Scheduling

**Batch threads** are those for flushes, compactions, the store's writes and the optimizing compiler. Each cell is p50/p90/p99 in ms at 4,300 steps/s, from five or six windows of 2.5 s. Compare only within a column.

| Variant | Run 1 | Run 2 | Run 3 | Run 4, parallel collector | Run 5 |
| --- | --- | --- | --- | --- | --- |
| Before | 14.7/31/62 | 15.5/33/71 | 15.9/31/59 | 12.5/25/47 | 13.8/28/58 |
| **Batch threads at nice 5, with `SCHED_BATCH` and a long slice** | 13.6/27/52 | | | 11.1/22/45 | 11.9/23/44 |
| At nice 5, and a slice of 0.3 ms for all others | 14.4/29/55 | 14.7/30/59 | 14.9/31/61 | 11.6/23/45 | 12.8/25/48 |
| The same, but the compiler at nice 0 | 14.2/31/109 | | 16.3/36/84 | | |
| The same at nice 10 | | 14.4/28/52 | | | 12.2/23/46 |
| The same at nice 5, and the data loop at nice -10 | | | 13.3/25/46 | | |
| A long slice, and 0.1 ms for the log, reads and the client loop | | 16.1/34/67 | | | |
| Batch threads with `SCHED_IDLE` | | | | **8.4/14/23** | |

**`SCHED_IDLE` halves the p99, and was rejected.** Linux treats a core with only such threads as idle, so a waking thread goes there and not to the data loop's core. That loop then waited for 16% of the time instead of 26.
No nice value has that effect. But the store's writer starved for up to 3.6 s, part of the work moved to the next window, and a thread cannot leave that policy without a privilege.
A starved thread can hold RocksDB's mutex or one of the two arenas of `malloc`. [Nice 19](compaction.md#pacing) has already cost leases that way. A negative nice value needs a privilege too.

At nice 5, a batch thread has a third of a loop's weight, so it gets a quarter of a core beside one busy thread and a seventh beside two.
Compactions need up to a third of a core at saturation, and [have the normal priority again](bugs/level-0-refuses-calls-at-saturation.md). The other batch threads need at most a seventh each. The price is a slower compilation on a saturated node, which was not measured.
The windows had a slice of 20 ms. Nodes use 8, which bounds a loop's wait if a kernel lets the slice run out. Only Linux 7.3 was measured.

## Flushes

A flush took a whole core for about a quarter of a second. It now shares the rate limit of the compactions, and goes first in it. Both write through a buffer of 128 KiB, so they compute for a few milliseconds between two waits.
[An earlier limit on writes](compaction.md#pacing) stalled the store for seconds, so this one follows the memtables: it is set after each write, and doubles for each eighth of the next memtable beyond a quarter.
A flush that a state transfer, a backup or a shutdown waits for has no limit. A checkpoint's flush now takes up to about 2 s.

Three alternating pairs at 5,000 steps/s, with 8,000 workflows and the other changes of that hour. Each run also alternated the priorities.

| | Unpaced | Paced |
| --- | --- | --- |
| Wait for the host, s | 68; 1.6; 1.4 | 3.1; 1.0; 1.1 |
| Flush: its share of a core at all times, and in the slowest 1% | 5 and 11; 4 and 8; 4 and 16 | 5 and 5; 5 and 4; 5 and 4 |
| p99 with equal priorities, ms | 132; 106; 64 | 65; 61; 63 |
| p99 with batch threads at nice 5, ms | 136; 63; 52 | 55; 48; 58 |
| p99.9 of both, ms | 187; 171; 102 | 112; 84; 93 |
| Closed loop, steps/s | 6,165; 6,537; 6,882 | 6,506; 7,218; 6,943 |

Flushes have left the tail. **The gain in p99 is inside the noise** once the priorities are on, and the first unpaced run was disturbed. The priorities lowered the p99 in five of these six runs, by 5 to 43 ms.
The compiler is now the largest difference between the slowest steps and the others, with 11 to 19% of a core against 5 or 6. The next is the file system's discarding of deleted files.

## JVM options

| Option | Result |
| --- | --- |
| `G1NewSizePercent=50` in place of 25 | 45 pauses in 52 s instead of 93, each still 10 ms. The p99 did not change beyond the noise: 64 against 62 ms. Its effect on a nearly full heap is unknown, so b82facf2 was reverted in 535b1206 |
| ZGC | A p99 of 87 to 129 ms at 4,200 steps/s, in one run. Its concurrent work is one more batch thread |
| The parallel collector | 821 µs per step in the closed loop against 833 to 928, and the lowest p99 above. Still rejected, because a full collection of a large heap outlasts an election timeout |
| `PerMethodTrapLimit=1`, `PerBytecodeTrapLimit=1`, also with `TypeProfileLevel=0` | Nearly as many methods were discarded: 365 to 384 in four runs, against 415 and 438 |

A node with the default initial heap has a smaller young generation than `bench --cores`, which sets `-Xms` to the maximum. The documentation now recommends that.

## Other failures

| Attempt | Result |
| --- | --- |
| Two data loops on two cores | A p50 of 21 ms against 14, and 4,717 steps/s in the closed loop against about 6,200 |
| The data loop pinned to one core, and all other threads to the other | The second core saturates. One disturbed run |
| Data in memory | One run, which the host disturbed. Its p99 was still 111 ms |

The cost per step at low load with a real SDK was not worked on. [The final comparison](final-figures-0.5.0.md) has the result, and refusals at saturation that [the priorities and the paced flushes caused](bugs/level-0-refuses-calls-at-saturation.md).
