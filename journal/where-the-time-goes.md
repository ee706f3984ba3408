# Where a cold step's time goes at full size

## The question

On 3 x 30 machines with 30 million open workflows, a cold step had a p99 of 285 ms against a target of 50, and cost twice the CPU of three nodes
([scale.md](scale.md#cold-state-at-full-scale)). No measurement told in which phase or on which machine that time was spent. Which is it, for the
typical step and for the slowest 1%, in a failover and in the reconciliation of its tail, and how far is each from that hardware's limit?

One 32-core machine cannot answer that. It saturates at 3 x 10 nodes and 1,000 steps/s, and has neither a network nor unequal machines. The node count
is part of the question, so the smallest cluster has 90 servers. A rehearsal on 3 x 3 equal machines gives the comparison.

A later run on one site, after the changes that this table led to, is in [packets-per-step.md](packets-per-step.md#where-the-time-goes).
[full-size-run-0.5.0.md](full-size-run-0.5.0.md) repeats the whole table, with the failover and the rollback.

## The run

One run of b5f9b991, with the generator's next commit, for 56 minutes. It took 371 core-hours, and the rehearsal 11. `tools/scale/README.md` has the procedure.

- Three sites of 30 AMD EPYC guests with 4 cores, or 3 at the third site. They were 40, 95 and 150 ms apart, with 1% loss each way and packets of up to 60,000 bytes. Eight generators had 8 cores each.
- 512 partitions, three replicas, 40,000 workers per site, and 30 million open workflows. A node had about 5.7 GB of files, and 4 GiB of memory for everything, with `-Xmx1280m`, a `store-memory` of 384 MiB and a `workflow-cache-size` of 32 MiB.
- A step loaded 0.84 workflows, 85% of them from the disk cache. Half of the workflow tasks missed the worker's cache, and replayed 156 events on average.

**Smaller than full size:** only **1 million** workflows had long histories and got signals, half as many as in the previous run. The other 29 million had five events. The store was thus under twice the memory, not 60 times,
and a workflow woke every two minutes, not every 50. The load and compaction are cheaper here than in the real job. No history had over about 450 events, the steady phase lasted five minutes, and no single node was killed.
The two runs had other machines and other disturbances, so the lower p99 below is no gain.

| The active site's hardware | Machine at 50% | 90% | Last |
| --- | --- | --- | --- |
| Round trip inside the site, idle, ms | 2.3 | 3.2 | 4.5 |
| The same under 10,000 steps/s: p50; p99 | 3.4; 14 | 4.8; 25 | 6.3; 59 |
| CPU to send one packet and receive one, µs. The network runs in user space | 80 | 102 | 115 |
| `fdatasync` of 4 KB, idle, ms | 0.15 | 0.19 | 0.21 |
| A fixed computation, ms. The fastest machine took 7.2 | 9.3 | 12 | 17 |
| **Stolen CPU time** under 10,000 steps/s, %. The mean was 7.0; at the standbys 7.3 and 6.6; at the generators 7.3 | 4.1 | 12 | 33 |

## The table

Times of the failover count from the kill, and those of the reconciliation from the start of the old site's processes. Their samples are a second apart.

| | Measured | Limit | Machine at 50%; 90%; last | Why the last were last |
| --- | --- | --- | --- | --- |
| **Typical step**, 10,000 steps/s | 31 ms | 11 ms | See the phases | |
| **Slowest 1%** | p99 177 ms, or 163 less six round trips. Their mean was 382 ms, and the longest 5.9 s | 11 ms; the target is 50: **missed** | A signal's p99 at its leader: 31; 57; 104 ms | More work on one machine, and stolen time on another |
| **CPU per step**, with the kernel and the network | 7.5 ms, of which 3.6 in the server's process | 0.8 to 0.9 ms | Busy: 63; 68; 77% | The last had 22 leaders, against a median of 18 |
| **Highest rate** | 29,200 of 30,000 offered steps/s, with a p99 of 1.2 s | About 140,000 | Idle: 17; 11; 9% | All were nearly busy. No higher rate was tried |
| **Failover**: the first step saved elsewhere | 8.8 to 9.4 s, by generator | 6.2 s; the target is 10: met | First transition: 9; 9; 9 s | No tail. All waited for one decision, proposed at 7.3 s and completed at 8.1 |
| **The tail arrives**, and its signals are re-injected: 1.5 million events, 97,171 signals | 61 s | 16 s; the target is 60: borderline | Began: 11; 12; 32 s. 99% done: 53; 58; 61 s | More work: the last had 26% more transitions than the median. The one that began at 32 s had been evicted |
| **The old site rebuilds** 89,763 histories | 104 s | As above | Began: 18; 18; 19 s. 99% done: 52; 72; 104 s | The last two had 48 and 77% more rebuilds than the median, and 11 and 14% idle time. That site's nodes also ran their start-up warm-up |
| **The old site is ready** | 107 s | 13 s, when its warm-up began | 95; 105; 107 s | That warm-up, of up to 90 s |

How the limits are counted:

- **Latency.** From a signal to its activity, the path is: to any node, to the leader, a quorum, to the worker, back, a quorum, and to the worker. That is 4.5 round trips of 2.3 ms, two syncs of 0.15 and a read of 0.18.
  The second call needs no forwarding, because a task mostly goes to a poll at its leader. At 1,000 steps/s, the typical step took 13 ms.
- **CPU.** 300 to 450 µs for four calls, the Raft proposals and the store's writes, from microbenchmarks. The API then needs six responses per step, at 80 µs each. Packets between nodes count as nothing, because batches can share them. 120 cores divided by that sum give the rate.
- **Failover.** A lease of 5 s, the delay of 1 s, and about four round trips to the nearer site.
- **Reconciliation.** 11 s until the first restarted node sent anything. Then the 435,058 stranded transitions, which are 109,000 steps' worth, and the re-injected steps, each at 0.9 ms, on the 36 cores that the live load left idle.

### A step, as its generator sees it

Means over the 3.0 million steps of five minutes, in ms. The p99 of single minutes was 125 to 251 ms, and that of single generators 162 to 230. 266 signals were refused.

| Steps | Whole step | The generator is late | Signal to workflow task | History read and replay | Completion to activity |
| --- | --- | --- | --- | --- | --- |
| All | 42 | 0.4 | 22 | 4.0 | 15 |
| Typical: from 45 to 55% | 31 | 0.3 | 17 | 1.2 | 12 |
| Slowest 1% | 382 | 6.1 | 212 | 51 | 113 |

About 14 ms of the mean lie outside the servers' timers: two round trips between generator and site, the sockets at both ends, and the generator's own threads.

### Its phases, as the servers see them

In ms. Means are exact. Quantiles are interpolated in buckets that span a factor of two, and the first bucket ends at 0.125 ms.

| Phase | Mean | p50 | p50 of the machine at 50%; 90%; last | p99 | p99 of the machine at 50%; 90%; last |
| --- | --- | --- | --- | --- | --- |
| **The signal's call** | 16 | 13 | 13; 14; 16 | 63 | 63; 70; 173 |
| Frontend, without parsing in this build | 0.02 | Under 0.13 | | Under 0.13 | |
| Forwarding | 6.3 | 4.8 | 4.9; 6.2; 7.7 | 31 | 30; 44; 157 |
| The loop's queue | 0.74 | 0.21 | 0.23; 0.71; 1.7 | 7.7 | 6.1; 12; 22 |
| Load | 1.4 | 0.73 | 0.78; 1.3; 1.9 | 11 | 8.0; 15; 24 |
| Decision | 0.15 | Under 0.13 | | 1.4 | 1.2; 2.0; 2.4 |
| Commit | 7.1 | 5.7 | 5.8; 7.8; 12 | 31 | 28; 43; 64 |
| **Any commit:** the quorum | 6.7 | 5.5 | 5.6; 7.4; 11 | 29 | 26; 33; 61 |
| The sync, as the loop sees it. Its thread took 0.43 | 1.3 | 0.72 | 0.81; 1.2; 2.0 | 9.0 | 7.6; 15; 32 |
| **Any workflow task:** matching | 0.92 | Under 0.13 | | 21 | 15; 38; 55 |
| The read of its history | 0.11 | Under 0.13 | | 3.5 | 1.8; 8.8; 13 |
| **A worker's history call**, in a fifth of the steps | 15 | 11 | 12; 13; 14 | 63 | 62; 65; 188 |
| The history read in it | 7.2 | 5.4 | 5.2; 11; 12 | 35 | 25; 53; 68 |
| **The workflow task's completion** | 9.0 | 6.8 | 7.0; 11; 18 | 48 | 32; 53; 210 |
| Forwarding | 0.80 | Under 0.13 | Under 0.13; under 0.13; 9.2 | 14 | 12; 15; 182 |
| The loop's queue | 0.93 | 0.34 | 0.37; 0.84; 1.6 | 7.9 | 6.9; 13; 19 |
| Commit | 7.1 | 5.7 | 5.8; 7.8; 12 | 31 | 27; 39; 63 |

| Mean of all timed calls | Whole call | Forwarding | | At the leader | Loop's queue | Load | Decision | Commit | History |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Typical | 9.5 | 1.7 | | 5.8 | 0.46 | 0.20 | 0.11 | 4.8 | 0.24 |
| Slowest 1% | 71 | 32 | | 48 | 7.3 | 2.7 | 0.29 | 36 | 2.4 |

The two halves rank their calls separately. The servers time only successful calls, and no trace joins the calls of one step.

**Two of 30 machines made most of the slow calls.** `east-23` had 56% of the calls that spent over 64 ms at a leader. It lost only 4% of its time to other guests, but had the most leaders, 23% more transitions than the median, and the costliest packets.
It was not evicted in those minutes. `east-01` lost 22%, and had another 17% of those calls, and 81% of those that spent over 64 ms in forwarding. It was evicted for a third of the time. On average, two nodes were evicted.
Intervals of 10 s in which a machine lost over 15% of its time had 6% of the calls and 26% of the slow ones. A node paused for garbage collection every 2.6 s, for 18 ms at the median and 53 at p99, which is 0.75% of its time.

### What the machines did

Shares of all cores of the active site, in percent. The first four are from 10 s of kernel stack samples on every machine, and the rest from `/proc/stat` over the whole phase, so a column does not sum exactly.

| | 10,000 steps/s | Machine at 50%; 90%; last | 20,000 steps/s |
| --- | --- | --- | --- |
| Computing, in user space | 23 | 22; 29; 37 | 33 |
| **Sending and receiving:** the guest's tunnel 14, the kernel's network code 9, the wake-ups of its virtual device 3.5 | 27 | Tunnel 14; 15; 17 | 27 |
| Other wake-ups, and the rest of the kernel | 8 | | 9 |
| Disk: the kernel's code | 4.8 | 4.8; 5.6; 6.3 | 5.0 |
| Waiting for the disk | 2.4 | 2.4; 2.8; 2.9 | 1.6 |
| Idle | 28 | 27; 34; 36 | 19 |
| **Stolen** | 7.0 | 4.1; 12; 33 | 7.2 |

A data loop ran for 29% of the time, and was **runnable without a processor for 38%**. A request mostly waits for round trips: of a quorum's 6.7 ms, the mean round trip is 4.1, and the follower's sync 1.3.
During the reconciliation, the new site had 42% user time, 35% kernel time, 14% idle and 8.5% stolen. The old site had 60, 21, 15 and 4.4%.

| Active site | Steps/s | p50; p99, ms | Busy cores | CPU per step, ms: all; server | Packets sent per step | Transitions per proposal | Log syncs per step | Stolen, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The second site | 0 | | 9 | | 22,000 per second | | | 2.7 |
| The first | 1,000 | 13; 75 | 27 | 27; 12 | 79 | 0.84 | 13 | 7.6 |
| The first | 9,999 | 31; 177 | 75 | 7.5; 3.6 | 37 | 1.05 | 4.0 | 7.0 |
| The second | 9,999 | 29; 230 | 74 | 7.4; 3.8 | 35 | 1.06 | 3.9 | 8.5 |
| The second | 19,922 | 89; 920 | 86 | 4.3; 2.4 | 24 | 1.33 | 1.5 | 7.2 |
| The second | 29,225 | 194; 1,193 | 90 | 3.1; 1.8 | 18 | 1.64 | 0.8 | 8.2 |
| The rehearsal's 3 nodes | 1,001 | 53; 2,186 | 5.3 | 5.3; 3.5 | 20 | 1.11 | 2.9 | 16.5 |
| The same | 3,986 | 137; 502 | 8.2 | 2.1; 1.5 | 9.3 | 1.55 | 0.8 | 9.2 |

Each row but the third covers 20 to 100 s. The rehearsal had 50,000 long histories, was badly disturbed, and saturated at about 4,000 steps/s. Against that, 30 nodes reach 73% of the rate per core, which is too uncertain to call the target of 70% met.
At 10,000 steps/s, the nearer standby took 3.7 ms per step, 1.9 of them in the server. The lag's p99 was 0.25 and 0.48 s on the median node, and a step wrote 20 KB per replica.

### Steps during the faults

Each node's links to the other sites were capped at 1 Mbit/s for 22 s, which left a lag window of 29 s. The active site was then killed, and started again 70 s later.

| Interval | Steps/s | p50; p90; p99, ms |
| --- | --- | --- |
| From 20 to 60 s after the kill | 9,838 | 75; 193; 596 |
| The first 70 s after the old site's start | 10,142 | 149; 710; 99,274 |
| The next 60 s | 9,999 | 41; 105; 298 |

About 44,000 signals were refused in the first 20 s after the kill. The p99 of 99 s belongs to signals that were stranded, or whose workflow's start was, so it includes the outage. The p90 shows the effect on the others: nine times its steady value.

**A bug of the generator inflates the first two rows.** It should have treated a signal to a stranded start as refused. It repeated it about once a second instead, which added 9,000 to 15,000 failing calls per second until the tail had arrived.

## Were the answers right?

| Check | Result |
| --- | --- |
| `check --scenario external`, in a second namespace through the faults | Passed: 8,482 saved steps, 6,364 signals, 67 forks, 58 re-injected inputs |
| The result of each signalled workflow against its signals and executed steps | 1,434,280 were right and none was wrong, over 27.6 million steps. Two more completed unchecked, because their waits got the documented `NOT_FOUND` for a stranded start |
| Counts at the end | Exactly 29,000,000 running and 1,434,282 completed. 80,000 sampled histories of idle workflows were right |
| Repeated steps | None before the failover, and 88,266 afterwards. **They were not compared with `rollback steps`**, which took 234 s. I gave the machines back without reading its report |
| Failed calls | **Every generator exited with 1.** Through the bug above, they gave up on 85 signals after 100 attempts, besides those two waits. Their workflows could not complete, so a separate program sent the 84 that were missing, with their own request IDs |
| `ERROR` lines in the nodes' logs | None |

The generator compared method descriptors by identity, and one of its interceptors copies them. Its workers also threw 34 exceptions on a history that was shorter than their task's,
as is expected of a task from the lost site. Both are fixed, and a local run through a failover passes. Neither fix has run on many machines.

## What to speed up, in this order

The machines mostly pass messages. From 10,000 to 29,000 steps/s, **a further step cost 0.8 ms, which is the limit**. The other 6.7 ms at 10,000 steps/s are the cost of messages that share nothing.

1. **Let commits share packets and syncs.** A proposal holds 1.05 transitions, and a step takes 37 packets and four syncs. Sending takes 27% of the cores, more than all computing, and slows the round trip from 2.3 ms to 3.4, with a p99 of 14.
   The quorum is 6.7 of a call's 8.5 ms at the leader, and the commit is 36 of the 48 ms of the slowest. Three nodes need 20 packets at the same load per node. Try few fixed sets of followers, then fewer partitions and connections,
   then a minimum loop cycle that follows the load. On a network in hardware, a packet costs far less than 80 µs, so confirm a gain by the counts.
2. **Move load off slow machines gradually.** Two machines had 73% of the slow calls at leaders. One of them was the busiest and was not evicted, while evictions gave the remaining nodes more leaders.
   Balance leaders by measured latency. A slow node should also shed its clients: the worst machine's forwarding had a p99 of 157 to 182 ms. The first site had 48 evictions in the run.
3. **Take commits and hops out of a step.** A step has four commits, two of them on its critical path, at 7.1 ms each. Forwarding the signal costs another 6.3 ms.
4. **Find why runnable loops wait.** They waited 1.3 times as long as they ran, with 28% of the cores idle. A sync of 0.43 ms takes 1.3 ms at the loop. At the same load, a standby's loops waited a third as long as they ran.
   Candidates are the number of threads on four cores, the hand-offs between them, and slow wake-ups of idle virtual cores. Garbage collection stops a node for 0.75% of the time, which is close to what a p99 allows.
5. **Reconciliation.** It takes 61 s against 16, and the p90 of live steps is nine times its steady value. The new site had 14% idle time, and its pacing rate fell from 3,000 to 1,063 on the median node.
   Item 1 frees that CPU. The old site should not warm up while it catches up. Measure this again first, without the generator's retries.
6. **A worker's history call.** It takes 15 ms in a fifth of the steps, 7.2 of them in the read, while the read for a task takes 0.11. It is 51 ms of the slowest steps' 382.

Not worth work now: the decision (0.15 ms), the disk (7% of the cores), matching's median, and the failover, which has no tail. The load (1.4 ms) is small too, but this store was too small to judge it.

One more case needs a test of its own. While 8,192 concurrent starts built the population, calls reached the attempt timeout of 6 s and were refused for minutes, although most nodes were a fifth idle.
The closed loop seems to have collected at one or two leaders that had lost 35% of their CPU. I did not trace that.

## The timers

| Option | Why or why not |
| --- | --- |
| A trace of each step across its calls | It needs an ID in task tokens and a store for the traces. The generator sees the whole step anyway |
| Histograms of the phases alone | They cannot tell which phase delayed the slowest calls |
| **Histograms, and each phase's sum by the duration of its call** | Chosen. The leader's reply carries its own time, so forwarding needs no common clock |

Recording one call on both sides took 1.7 to 2.4 µs in a loop on one thread, so a step costs about 10 µs, or 1%. No run compared a build without the timers.

## Wrong guesses

- The rehearsal failed on a `NOT_FOUND` for a stranded start. I extended the generator's handling of those to reads, and did not rehearse again. That handling had never applied, as thousands of `UNAVAILABLE` signals had already shown.
- I expected most of a step's calls to be forwarded. Only the signal and the history call are.
- My first test of the timers slowed the simulator's disks by 40 ms, and expected commits of at least that. They took 16 ms on average: a simulated sync delays its thread's later tasks, but its position is durable at once. The test now delays frames.
