# The full-size run of release 0.5.0

## The question

[The earlier table](where-the-time-goes.md) predates the placement of replicas, the weights of leaders, and the live steps during a rollback. A bug of its generator inflated the latencies
during the faults, it killed no single node, and nobody compared its repeated steps with `rollback steps`. Where does the time go now, in the steady state, after the loss of a node,
in a failover and in its reconciliation? Are all answers right at that size, and does the report list every step that the workers repeated?

One 32-core machine saturates at 3 x 10 nodes and 1,000 steps/s. The node count is part of the question, so the smallest cluster has 90 servers, in the shape of the earlier run.
A rehearsal of the scripts on 3 x 3 small machines precedes it.

## The run

One run of 42212338, for 60 minutes. It took 411 core-hours, and the rehearsal 3. The shape is that of [the earlier run](where-the-time-goes.md#the-run): east and central have 30 nodes of 4 cores,
and west 30 of 3, with 4 GiB of memory each, 512 partitions, 40,000 workers per site and 30 million open workflows. A node had 5.9 GB of files. A step loaded 0.85 workflows, 64% of them from the disk cache.

- **It was badly disturbed, so its latencies do not show whether the release is faster or slower.** Other guests took 16% of the active site's CPU time, against 7% before, and 17% at the standbys and the generators.
  On average 5.8 nodes of the active site were evicted, which is nearly the limit of six. Counts, such as packets per step, depend less on that, but slow machines batch more.
- **Smaller than full size:** 1 million workflows had long histories, of up to about 450 events. The steady phase lasted five minutes. The tail forked 102,060 small workflows, and none of T7's 3,000 large ones.
- One of the eight generators lost half of its CPU time, and would not have finished its population in time. Two of half its size replaced it before the measurements. Its 81,368 signalled workflows stayed open and unchecked.
- Two classes of the generator had added lines that logged each step, repeat, acknowledgement and failed call. The servers were unchanged.

| The active site's hardware: machine at 50%; 90%; last | This run | The earlier run |
| --- | --- | --- |
| Round trip inside the site, idle, ms | 3.2; 4.8; 5.6 | 2.3; 3.2; 4.5 |
| Its p99 under 10,000 steps/s | 22; 55; 103 | 14; 25; 59 |
| CPU to send one packet and receive one, µs | 97; 150; 210 | 80; 102; 115 |
| `fdatasync` of 4 KB, idle, ms | 0.16; 0.19; 0.24 | 0.15; 0.19; 0.21 |
| A fixed computation, ms | 10; 14; 16 | 9.3; 12; 17 |
| **Stolen CPU time** under 10,000 steps/s, % | 11; 35; 47 | 4.1; 12; 33 |

## The table

The limits are [counted as before](where-the-time-goes.md#the-table), with this hardware's round trip and packet cost. Times of the failover count from the median node's kill, and the kills were up to 1.2 s apart.
Those of the reconciliation count from the start of the old site's processes.

| | Measured | Earlier | Limit | Machine at 50%; 90%; last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| **Typical step**, 10,000 steps/s | 53 ms | 31 | 15 ms | A signal's p50: 16; 20; 28 ms | Stolen time |
| **Slowest 1%** | p99 547 ms, or 528 less six round trips. Their mean was 754 ms, and the longest 5.2 s | 177 | 15 ms; the target is 50: **missed** | A signal's p99 at its leader: 79; 245; 675 ms | Stolen time, and the leaders of evicted neighbours |
| **CPU per step**, with the kernel and the network | 6.2 ms, of which 3.5 in the server | 7.5; 3.6 | 0.9 to 1.0 ms | Busy: 58; 67; 70% | More leaders |
| **Packets per step** | 24 | 37 | 6 | | |
| **Highest rate** | **Not established.** [The generators failed](#the-highest-rate) at 14,800 steps/s | 29,200 | About 126,000 | Idle: 22; 16; 15% | |
| **A node is killed** (T8) | Its 28 partitions had leaders again after about 1 s. The steps of the first 4 s had a p99 of 3.5 s | Not run | The target is 3 s: **missed** | One machine had every call over 1 s | An evicted node won 14 elections |
| **Failover** (T6): the first step saved elsewhere | 6.9 to 7.1 s, by generator | 8.8 to 9.4 | 6.2 s; the target is 10: met | First transition: 7; 7; 11 s | One decision, proposed at 5.6 s and completed at 6.3 |
| **The tail arrives** (T7): 1.72 million events, 108,416 re-injected signals | 86 s | 61, for 1.5 million | 20 s; the target is 60: **missed** | Began: 14; 17; 37 s. 99% done: 56; 74; 86 s | The last had no more work than the others, but 11% idle time and a median pacing rate of 800 |
| **The old site rebuilds** 102,173 histories | 86 s | 104 | As above | Began: 27; 28; 76 s. 99% done: 65; 81; 86 s | The last three had under a tenth of the median's rebuilds, so it was not their work. Not traced |
| **The old site is ready** | 25 s | 107 | 13 s, when the first node was | 19; 25; 25 s | It no longer warms up first |

### A step and its phases

Means over the 3.0 million steps of five minutes, in ms, with the earlier figure in brackets. The p99 of single minutes was 354 to 650 ms, and that of single generators 325 to 773. About 900 calls were refused.

| Steps | Whole step | The generator is late | Signal to workflow task | History read and replay | Completion to activity |
| --- | --- | --- | --- | --- | --- |
| All | 86 (42) | 1.6 (0.4) | 45 (22) | 7.1 (4.0) | 32 (15) |
| Typical: from 45 to 55% | 51 (31) | 0.8 (0.3) | 28 (17) | 2.5 (1.2) | 20 (12) |
| Slowest 1% | 754 (382) | 12 (6.1) | 401 (212) | 97 (51) | 244 (113) |

The servers' timers cover 37 ms of the 77 from the signal to the task and from the completion to the activity. The rest is the network to the generators and their own threads, which were disturbed too.

| Phase at the servers | Mean | p50 | p99 | p99 of the machine at 50%; 90%; last |
| --- | --- | --- | --- | --- |
| **The signal's call** | 24 (16) | 16 | 129 (63) | 126; 189; 203 |
| Forwarding | 9.9 (6.3) | 6.1 | 63 (31) | 59; 117; 167 |
| The loop's queue | 1.1 (0.74) | 0.22 | 14 (7.7) | 14; 24; 50 |
| Load | 2.5 (1.4) | 0.90 | 23 (11) | 23; 58; 606 |
| Decision | 0.13 (0.15) | Under 0.13 | 1.2 (1.4) | 1.4; 1.8; 7.6 |
| Commit | 9.8 (7.1) | 6.5 | 60 (31) | 54; 103; 133 |
| **Any commit:** the quorum | 9.0 (6.7) | 6.2 | 54 (29) | 49; 82; 124 |
| The sync, as the loop sees it | 2.8 (1.3) | 0.77 | 21 (9.0) | 15; 34; 770 |
| **Any workflow task:** matching | 1.1 (0.92) | Under 0.13 | 27 (21) | 25; 90; 164 |
| **A worker's history call**, in a sixth of the steps | 21 (15) | 14 | 125 (63) | 123; 181; 199 |
| **The workflow task's completion** | 12 (9.0) | 8.0 | 79 (48) | 64; 176; 217 |

The slowest 1% of the calls spent 103 ms at their leader: 69 in the commit, 16 in the load and 14 in the loop's queue. Intervals of 10 s in which a machine lost over 15% of its time had 22% of the calls,
and 64% of those that spent over 64 ms at a leader. `east-14` alone had 22% of those. It led 37 partitions on average and 44 at times, against 21 for an equal share of the serving nodes.
`east-07`, which lost 0.3% and led 29, had a p99 of 43 ms at its leaders. Garbage collection stopped a node for 0.8% of the time, with a p99 of 82 ms.

### What the machines did

| Share of the active site's cores at 10,000 steps/s, % | This run | Machine at 50%; 90%; last | Earlier |
| --- | --- | --- | --- |
| Computing, in user space | 22 | 22; 30; 38 | 23 |
| Sending and receiving: the guest's tunnel, and the kernel's network code | 13 + 7.3 | Tunnel 13; 15; 16 | 14 + 9 |
| Wake-ups, and the rest of the kernel | 13 | | 12 |
| Disk: the kernel's code; waiting | 4.4; 2.8 | Waiting 2.4; 3.0; 6.4 | 4.8; 2.4 |
| Idle | 29 | 28; 38; 41 | 28 |
| **Stolen** | 16 | 11; 35; 47 | 7.0 |

The first rows are from 10 s of stack samples and the others from `/proc/stat`, so a column does not sum exactly. Data loops ran on 15 cores, and were runnable without a processor for another 17.
Requests mostly wait for round trips: the median machine's mean one took 5.9 ms of a quorum's 9.0.

| Active site | Steps/s | p50; p99, ms | CPU per step, ms: all; server | Packets per step | Log syncs per step | Stolen, % |
| --- | --- | --- | --- | --- | --- | --- |
| The first, for 30 s | 999 | 34; 193 | 27; 14 | 71 | 11 | 20 |
| The first, for 300 s | 9,996 | 53; 547 | 6.2; 3.5 | 24 | 3.0 | 16 |
| The second, for 80 s | 10,005 | 58; 597 | 6.7; 3.9 | 24 | 2.5 | 14 |
| The second, for the next 80 s, beside `rollback list` | 10,000 | 48; 298 | 7.1; 4.3 | 24 | 2.9 | 10 |

The nearer standby took 3.5 ms per step, 1.9 of them in the server. A step wrote 20 KB per replica.

### The highest rate

At 20,000 offered steps/s, one generator sent nothing, because of find 7 below, and three fell seconds behind. The one that I inspected had filled its heap of 8 GiB. The site saved 14,771 steps/s, with 24% idle time.
The five other generators had a p99 of 844 ms, and 3.6% of their signals were refused. At 25,000 and 30,000, more generators fell behind, and the site saved about 13,000.
Five generators were normal within 10 s of the return to 10,000. The run therefore neither confirms the earlier 29,200 nor excludes a regression.

### Steps during the faults

| Interval | Steps/s | p50; p99, ms | Longest step | Refusals |
| --- | --- | --- | --- | --- |
| The 30 s before a node is killed | 9,957 | 58; 709 | 2.1 s | 42 per second |
| The steps that were due in the next 4 s | | 86; 3,550 | 31 s. 137 of 39,749 took over 5 s | 90 |
| From 10 to 40 s after that kill | 10,004 | 63; 843 | 3.1 s, of those that were due then | 40 per second |
| From 20 to 30 s after that node's restart | 9,358 | 48; 4,768 | 25 s. About 1,560 took over 5 s in all | About 15,000 in all |
| The first 20 s after the site's kill | 6,723 | 1,843; 12,335 | | 82,000 (earlier: 44,000) |
| From 20 to 60 s after it (T13) | 9,640 | 75; 547 (earlier: 75; 596) | | Only for stranded starts |

T13 is met for the p99, which equals its steady value, and narrowly missed for the rate, because the other signals went to workflows whose starts were stranded.
To strand the tail, each node's links to the other sites were capped at 1 Mbit/s for 22 s. The lag window was 30 s, and the old site was started 70 s after the kill.

| The steps that were due in the 85 s of the reconciliation (T7) | Forked workflows | Others |
| --- | --- | --- |
| Steps | 97,836 | 739,501 |
| p50; p90; p99, ms | 104; 445; 1,536 | 97; 426; 1,458 |
| That p99 as a multiple of the steady 547 ms. The target is 2 | 2.8: **missed** | 2.7: **missed** |
| Longest step | 4.7 s | 4.8 s |
| Steps over 5 s | None | None |
| Signal attempts refused for overload | 21 | 224 |
| Signal attempts that got `UNAVAILABLE` because their workflow's start was still stranded | 80,327 | 9,526 |

A forked workflow is one in `rollback list`. Its steps are now no slower than the others, where [they had a p99 of 31 and 53 s](live-steps-in-a-rollback.md#problem). The earlier run's p90 was 710 ms.
A signal that is refused has no latency. The new site had 34% user time, 30% kernel time, 23% idle and 11% stolen, and the old one 39, 17, 30 and 13%.

## Were the answers right?

| Check | Result |
| --- | --- |
| `check --scenario external`, in a second namespace through both faults | Passed: 15,752 saved steps, 9,996 signals, 71 forks, 47 re-injected inputs |
| The result of each signalled workflow against its signals and executed steps | 1,391,689 were right and none was wrong, over 26.3 million steps |
| Counts at the end | Exactly 1,391,689 completed, and 29,081,368 running, at all three sites. Of those, 29,000,000 were the idle workflows, and the rest the replaced generator's |
| 80,000 sampled histories of idle workflows | Right |
| **The workers' repeated executions against `rollback steps`** | **All 98,982 are in the report**, by workflow ID and step index. It has 99,208 rows and no gap, and names 236 further steps that no worker repeated |
| A repeated step that had been acknowledged | 98,543, all inside the reported lag window |
| `rollback list` | 205,797 records in 90 s, under load, against a target of 60: **missed**. The first line took 3.9 s |
| `rollback steps` | 228 consecutive calls, which took 258 s at the server, beside the completion of all workflows |
| The nodes' logs | No `ERROR`, halt or expired lease, and no failover besides those that were injected. 305 evictions: 130, 93 and 82 by site |
| **Exit codes** | **Seven of nine generators exited with 1**, through finds 6 and 7. Separate programs counted and sampled the idle workflows, and sent 22 missing signals with their own request IDs |

The report calls 7,581 rows `repeated` and the others `possibly-repeated`, mostly because the winning branch gave the step's index to another signal, which changes its input. In 45 rows it pairs executions with different indexes.
Of the repeats, 16 followed a timeout after the node's kill, and 188 a timeout at an overloaded generator.

## What it found

Each was seen in this one run, and was not reproduced on a smaller deployment. Finds [1](bugs/few-leaders-cancel-the-warm-up.md), [2](bugs/evicted-node-wins-elections.md), [3](bugs/burst-outwaits-its-attempts.md) and [4](bugs/healthy-standby-reads-unreachable.md) have later fixes, which have not run at this size.

1. **A restarted node skipped its start-up warm-up, and stalled its partitions for 30 s.** It was ready after 14 s, had 27 leaders 6 s later, and then had 96% of the calls over 1 s.
   `Node.needsWarmUp` is false for a node that leads any partition, and this one led three in the second in which it became ready. I infer that it got them while its last replicas recovered.
2. **An evicted node wins elections.** After the kill, a node that was evicted and lost half of its CPU time led 14 partitions for over 10 s. It had all 279 calls over 1 s, which is why T8 is missed.
3. **New work can wait 6 s for a load, although the limit is 500 ms.** Such calls reach the attempt timeout, and their retries took up to 25 s. This happened in find 1, and while 8,192 concurrent starts built the population,
   which [the earlier run](where-the-time-goes.md#what-to-speed-up-in-this-order) had left untraced. `LoadQueue` admits by the age of a partition's oldest call, so it admits a burst of any length, and a node runs 24 such loads at once. That cause is from reading the code.
   `anabranch_partition_loads_waiting` omits that queue, and read 0 on such a node.
4. **`namespace describe` shows healthy peers as `unreachable`**, in 20 of 24 rows during the population, and once without any load. One of 512 partitions whose last call failed, or whose leader is new, suffices. Four graceful failovers of an empty namespace were not affected.
5. **Evictions concentrate leaders**, as on `east-14` above, because [a node shares its partitions with few others](bugs/evictions-concentrate-leaders.md).
6. Six of seven concurrent counts by task queue, which read all 30 million runs, were refused as too large for their deadline of 60 s. `rollback steps` ran beside them. A count by workflow type took 1 s.
7. The generator did not retry `UNKNOWN`, which gRPC reported for 24 signals whose connection closed at the kill. It then waited for one of those workflows, and ignored its rate file. [It is fixed](bugs/scale-load-closed-channel.md).

## What stands in the way

The order of [the earlier list](where-the-time-goes.md#what-to-speed-up-in-this-order) has changed. Packets fell by a third, and the tail now belongs to slow machines and to where their leaders go: finds 1, 2 and 5.
In the reconciliation, the new site had 23% idle time while its three last nodes paced themselves at 800 to 1,450, and another at 3,000. A p99 of 50 ms is out of reach on guests whose round trip alone has a p99 of 22 to 103 ms.

## Wrong guesses

- I expected a heap of 8 GiB to carry a generator to 4,000 steps/s, as its population ran at 3,000. That was a closed loop, which holds no backlog.
- The rehearsal had 450 workers and no overload, so it showed neither that nor find 7.
- My script read the first line of the JSON report byte by byte, and that line had 277 MB. The command therefore seemed to take 435 s, and the table has the server's time.
