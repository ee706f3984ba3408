# Backlogs and bursts

## Few pollers

A poll is occupied from its claim until the task's start has committed. On nodes 3 ms apart that is about
20 ms with the client's round trip. `fanout` reached 4,788 steps/s with 96 activity pollers and 11,973 with
768, one run each.

| Option | Result |
| --- | --- |
| Start tasks ahead, and hold them for the worker's next polls | Rejected on paper. A task may go only to a poll that was open before its start, or a paused node hands out a step that has been saved since. It also uses up the task's timeout, and strands tasks whenever a worker's slots fill. |
| Give a node the tasks of the partitions that it leads | Rejected on paper. It saves one round trip of four, and breaks the order of the queue. |
| Tell workers how many pollers they need | Chosen (7c396cd). Temporal's API has a field for it. |

A worker must opt in. The API can also enroll every worker, but that changes the poller implementation
of workers that the fault checks have never run with. It was [turned on later](sdk-workers.md).

`anabranch bench --workload fanout --pollers 5 --concurrency 16`, with one site of three nodes and the Java SDK
on 8 cores. The closed-loop phase of three alternating runs:

| `--driver` | Steps/s | p50, ms |
| --- | --- | --- |
| `sdk` | 2,734; 2,590; 2,070 | 1,124; 1,186; 1,478 |
| `autoscaling` | 4,012; 6,093; 6,092 | 132; 107; 110 |

With autoscaling, 44 to 47% of the workflow tasks replayed their history. The probable cause is that over 100
results arrive during one task, which fails it. In two of its open-loop phases, at 70% of those rates, the p50 was
1.2 and 6.6 s while the run caught up with earlier arrivals. Neither was investigated.

A task from the backlog still takes a commit of its own, so a fixed small poller count still caps a queue.

## The other workloads at their sizes

One run each, on one site of three nodes that shares 8 cores with the load generator.

| Workload | Result |
| --- | --- |
| `timers`, a million due in one minute | 3,320 steps/s with all cores busy, p50 154 s and at most 249 s late, every result checked. The first timer was set 29 minutes ahead, because the run estimates the time to start the workflows from uncompiled code. |
| `signals`, 1,000 workflows, 2,000 steps/s offered to new nodes | 1,565 steps/s, p50 325 ms, p99 14 s |
| `long-history`, 6,500 steps | 829 steps/s, p99 14 ms, every history checked |

## A burst to one workflow ID

10,000 signals with 1,000 in flight were accepted in half a second, by filling the partition's loop. A
workflow with a queue now pauses for 1.5 ms after every 16 operations (4bf196c, 838ca87).

`anabranch bench --workload burst --driver protocol --rate 300`, one site of three nodes with one partition on
8 cores. Three alternating runs, and the last three bursts of each.

| | Time to accept, s | Neighbours' p50 before; during, ms | p99 before; during, ms |
| --- | --- | --- | --- |
| No pause | 0.44–0.57 | 4–8; 10–42 | 8–13; 59–103 |
| Pause | 1.52–1.66 | 6–8; 10–12 | 10–15 and once 27; 19–30 |

The median still rises by half and the p99 doubles, so the target of no slowdown is missed.

A pause of 2 ms took 1.85 s, too close to the target of 2 s. What remains for the neighbours is probably the
client calls themselves, which share the node's gRPC loop and, in this test, its cores.

### The load generator's share

With the generator on two cores, neighbours had a p99 of 190 to 860 ms in 15 of 16 bursts: its thousand virtual threads queued
ahead of its workers. It now sends from one thread, still with 1,000 calls in flight, and the p99 was 44 to 105 ms on partly compiled nodes.
Without loop pacing it was 23 to 113 ms, so pacing is not the cause.

With compiled nodes on four cores, one partition and the generator on three cores, eight bursts of one run took 1.44 to 1.56 s.
The p99 before and during each was 18/21, 16/21, 11/16, 11/17, 11/24, 11/22, 15/22 and 12/35 ms. The target is still missed.
In a profile, deciding the signals took 2% of the CPU. The rest is their calls and their commits, on loops and a log that the neighbours share.
