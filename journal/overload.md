# Refusing load

## Problem

A site that accepts more workflows than it can run answers everything slowly, until task timeouts add retries to the load. Refusing task
results makes that worse, because their work has been done and would be repeated.

## Options

| Option | Result |
| --- | --- |
| A configured rate | Right only for one machine size and one workload. Kept as an optional limit per namespace |
| A limit on calls in progress | Bounds memory, and is always on. It must admit a burst of 10,000 signals, so it allows seconds of queueing |
| The size of the task backlog | A backlog also means too few workers, and then accepting starts is the purpose of a durable queue |
| The latency of task results | Measures the server alone. Used: starts are refused while most results of the last 500 ms took over 100 ms |

The rule uses the majority and not the mean, so that the partitions of one dead node do not stop all starts.

## Measured

Three nodes, each pinned to one core with a 512 MB heap, on a machine that other jobs kept busy. The free share of those cores changed
between runs, so each run is compared with its own CPU use. `bench --driver protocol --size 50`, open loop.

| Pollers per worker | Offered steps/s | Saved steps/s | Starts refused | Note |
| --- | --- | --- | --- | --- |
| 1,000 | 9,000 for 40 s | 5,300 to 6,800 in each 3 s, at 3.0 cores | up to 1,900/s, with retries | No task result was refused. Step latency p50 410 ms |
| 1,000 | 9,000 for 60 s | about 3,000, later under 1,000 | up to 1,600/s | Load average 160. The decline was not explained, and the run above did not repeat it |
| 128 | 6,300 for 50 s | 1,356 in one phase, 2,351 in the next | up to 740/s in the first, almost none in the second | The closed-loop peak was 2,114 |

No step was repeated, and no node ran out of memory.

## The queue moves into the backlog

Workers with a limited number of polls limit the calls in progress, so a saturated server still stores each result in under 100 ms and keeps
accepting starts. `anabranch check --scenario overload` shows what follows. Each row is one run of 100 to 200 s at three times the saturation
throughput, and includes the rows above it. The active site had three machines of 2 cores and 1 GiB of heap, with 128 pollers per node and the
load generator elsewhere. The machines' user-space network takes about a quarter of their CPU, and other changes raised the peak between rows.

| Rule | Peak steps/s | Mean, lowest 10 s | Step p50 at the end | Latency normal after |
| --- | --- | --- | --- | --- |
| Result latency only | 2,991 | falling, below 50% after 70 s | 10 s | not within 100 s |
| Also refuse while most tasks that this node's polls took had waited 100 ms and its CPU is 85% busy | 3,155 | 78%, 67% | 0.5 s, p90 2.2 s | 21 s |
| Measure at the partition leaders, which see all nodes' polls; refuse when a tenth of the tasks wait | 3,366 | 60%, 46% | 0.2 s | 9 s |
| Refuse in proportion to the mean wait, from 100 to 300 ms (3f08cbf) | 4,006 | 76%, 41% | 0.1 s, p90 0.9 s | 15 s |
| Set `backlog_count_hint`; keep a mean per task queue and kind of task (bb80e0b) | 4,668 | 83%, 50% | 0.4 s | run ended early |

Three wrong guesses lie between the rows.

- **That a node can judge by its own polls.** One node refused and its worker's backlog still grew, because the other nodes admitted starts whose
  first task went to that worker.
- **That one threshold is enough.** A workflow stays for 28 steps, so all starts were refused for 10 s while one worker drained, and the others were idle.
- **That admission alone can balance workers.** A worker that falls behind keeps its workflows longer, still takes a third of the new ones, and ends
  with nearly all of them in its sticky queue. The Java SDK avoids this by polling only its sticky queue while `backlog_count_hint` is high. The server
  had never set that field, and the protocol driver ignored it. Both changed together, so that row's gain needs a worker that follows the hint.

With the hint, new workflows wait in the normal queue, where they are one task in 28, so each kind of task needs its own mean. A mean per task queue
also keeps a queue with too few workers from stopping the starts of others. The dips of the last row came every 75 s, and coincided with compactions,
which take one of two cores.

On 4-core nodes the utilization at peak throughput was 65 to 90%. With a threshold of 80%, and the waits at other nodes recorded as zero, step p90
reached 5 s. The threshold is now 70%, and those waits are left out.

## Ten minutes

The first run with these rules on 4-core nodes (c77128e) peaked at 8,419 steps/s, held 82% of that on average and 48% in its worst 10 s, and
recovered in 13 s. It had no failover and no failed call. In the first seven minutes step p50 stayed between 0.15 and 0.35 s, and the heap after a
collection near 200 MB, so the queue is bounded. The throughput is not steady: 26 of 60 intervals of 10 s were below 80% of the highest. The worst
minute, at 5,100 steps/s, began when every node started a long compaction with up to three threads on its four cores. All replicas store the same rows, so they
compact at the same time. Fewer compaction threads on small nodes, or a rate limit, would spread that cost and is the next thing to try. Recovery takes
about 10 s because the admitted workflows still have their remaining steps to run; a lower target wait shortens it and lowers the throughput.

A second run (127d8f3), in docs/limits.md, had one compaction thread and was worse: 58% on average. Its first 130 s averaged 7,600 steps/s. Then one
node lost a core to other guests, and step p90 stayed near 4 s while the nodes used under 2.7 of 4 cores. One slow node therefore seems to hold
back the site, since the load generator's workflows queue behind it. That was not profiled, and the run cannot show what the thread limit gains. It had no failover, failed call or violation.

## A client that stops reading

The first version of this test reported a longest step of 6.2 s for other clients, which is the timeout of a forwarded call. Large history responses
had filled the 32 MiB queue to a peer, and it dropped 62 frames of other calls. Small frames now have 16 MiB more. The next run was worse, with a p99
of 2 s, and showed that the test was wrong too: grpc-java enlarges its flow-control window, so the client that "did not read" was receiving responses as
fast as the nodes could send them. It now has a fixed window. A client that really reads hundreds of megabytes a second does slow a 2-core node, and
only the rate limit of its namespace bounds that.

## Signals

Signals were always admitted. Each one loads a workflow and adds a step, so past saturation their loads displaced those of running steps.
The runs below had one node on one core with an 8 MiB workflow cache, `bench --workload cold --size 6000 --driver protocol`, and a busy host. Each
is one run. The JIT compiler took a quarter of the core for minutes, so only large differences mean anything.

| Rule | Offered steps/s | Saved steps/s | Step p50 | Loads per step |
| --- | --- | --- | --- | --- |
| One FIFO queue of loads, which refuses writes after a wait of 500 ms | 3,000 | 269 to 350 | 2 to 14 s | 2.4 to 5.0 |
| The same | 6,000 | 51 to 329 | 7 to 17 s | |
| Also `AdaptiveRateLimit` | 2,500 | 0 to 211 | 13 to 82 s | up to 216 |
| Also detect the saturation of a pinned node, and give writes 24 of 96 loads | 1,200 | 751 to 901 | 0.4 to 0.5 s | 0.75 |
| The same | 2,500 | 451 to 998 | 0.4 to 0.5 s | 0.8 |

The third row was a wrong guess about the sensor. The JDK's processor load covers the host, and no thread has 70% of a core that twenty threads share,
so the node saw 50% at saturation and ignored its backlog. Process time divided by `availableProcessors` also gave 50%. The load of the processors in
the affinity mask is right, and includes other processes. The two changes of the fourth row were not measured apart.

Starts are refused with a probability that follows the delay. For signals the gain of that rule would grow with the offered load and with retries, so their
limit is a multiple of the recently admitted rate. By calculation, that integrating rule oscillates for starts, each of which adds dozens of steps.
`AdaptiveRateLimitTest` runs it against a queue at up to ten times its capacity.

80% of the peak is not shown. The lowest 8 s at 2,500 offered were 45% of the highest; the light load that followed also cost 60% more CPU per step than
in an earlier run, which was not explained. With starts (`--workload warm --size 50`), 1,413 to 1,667 steps/s at twice the saturation load fell to 521 to
1,003 at six times, where retries caused 8,000 refusals per second. That suggests 50 µs per refusal, and cheaper refusals as the next thing to try.

## The busiest worker got the new workflows

Two sites of three machines with 3 cores and 1 GiB of heap, and a third site of one. Each row is one run at three times the saturation
load. Other changes, and the machines' varying speed, lie between the rows too.

| Build | Length | Peak steps/s | Mean, lowest 10 s | Latency normal after |
| --- | --- | --- | --- | --- |
| Compactions at a low priority | 2 min | 7,419 | 81%, 72% | 4 s |
| [Paced compactions](compaction.md#pacing) | 10 min | 6,007 | 72%, 61% | 10 s |
| Also weigh the node's own polls | 10 min | 7,222 | 87%, 43% | 11 s |

The guess was that compactions caused the dips, and the second row refuted it. There, the gRPC threads of the three nodes used 35, 47 and 17% of a
core. A start takes a poll of the node that admits it, and its workflow stays with that worker. The admitted share falls from all to none
within 100 ms of wait, so a node that measures slightly less admits most starts. Probably that is the node of the backlogged worker, whose own
partitions are served first. A node with polls now takes the mean of its partitions' wait and the wait of the tasks that those polls took. The three
threads then used 32 to 41%.

Both long runs passed the check without a failover. The last one had five of 60 intervals below 80%. Four of them coincided with the eviction of
one node as slow, for its disk, and its return 33 s later. That node was losing 0.4 cores to other guests. Whether the eviction cost more than it
gained was not determined. One second with a p99 of 85 ms, against a limit of 81, moved the recovery from 8 to 11 s.

### Signals at twice the saturation load

`cold` with 10,000 workflows, before that last change. **80% for two minutes is not shown.**

| Machines | Offered steps/s | Saved steps/s | Step p50; p90 |
| --- | --- | --- | --- |
| The first site, 30 s | 7,000 | 4,061 to 5,153 in each 5 s | 0.2 s; 0.6 to 1.6 s |
| The slower second site, 40 s | 10,000 | 3,998 to 4,497 in each 10 s | 0.2 to 0.4 s; 1.5 to 2.8 s |
| The next 40 s, after a pause | 10,000 | 2,112 to 2,489 | 0.04 to 0.07 s; 0.8 to 1.1 s |

After the first row, p99 was 48 ms in the first phase at 1,000 steps/s. In the last, one node was saturated while the others had a core idle, and the gap
between p50 and p90 suggests one backlogged worker again. The limit on signals uses the mean wait of a namespace, so it also refuses signals for
the idle workers. Refusing at the partition leader, which knows a workflow's sticky queue, is the next thing to try. The second run was stopped before its
recovery and its check of results.

## Starved nodes and unrelated queues

A draft (843975ef) replaced these rules with queues of waiting calls. It missed 80% in its worst 10 s and did not cure [the slow updates](bugs/updates-wait-behind-a-backlog.md), so the rules stayed, and their inputs were corrected.

| Fault | Change |
| --- | --- |
| Signals followed the wait of all tasks of their namespace | They follow the queues that they go to (from the draft) |
| One interval of 100 ms above the target activated the limit on signals | Below twice the target, the delay must last a second |
| Below 50 results per second the mean was zero, so a starved node saw no delay | `ResultDelay` also counts eight results in a row of over 400 ms |
| 50 signals per second were admitted at any delay | The minimum falls above a delay of 1 s |
| Calls that could not meet their deadline ran, and so did their retries | They are refused, and a leader drops a write that has expired before its first decision |
| A refusal is faster than a slow write, so it speeds up a client without a backoff | It is withheld for twice the latency of results |
| One namespace's load refused the starts of all | Only those with half the calls of the busiest give way |

`check --scenario backlog --nodes 1 --scale 0.2` on two cores, one run each. No signal is retried.

| Server | Failed signals beside the backlog | Their p99: steady, beside the backlog | Activities per second |
| --- | --- | --- | --- |
| Before | 9,975 of about 12,000 | 51, 221 ms | 749 |
| The first change, with the third to sixth | 115 of 20,889 | 58, 332 ms | 431 |
| Also the second | 0 of 17,186 | 64, 266 ms | about 520 |

The backlog drains more slowly because the signals are now served. Their p99 is four times its steady value, and the target is two: nothing slows the dispatch of a backlog on a saturated node.

`check --scenario starvation --nodes 1 --rate 100 --duration 60s` on two cores passed before and after, with 34 and 33 steps/s while starved, and the full rate within 5 s. With three nodes per site at 60 steps/s it passed afterwards, without an eviction or an expired lease.

The collapse needs more: `--rate 300 --duration 150s --set resources.workflow-cache-size=2MiB`. One run each, side by side on two cores each. The second build has other changes too, and none was measured alone.

| Server | Steps/s while starved; step p50 at its end | First 10 s afterwards | Next 20 s | Expired leases in the logs |
| --- | --- | --- | --- | --- |
| Before 6f617f69 | 18; over 30 s and rising | 14 | 38, at a p50 of 70 s | 2 |
| 5029ac84 | 24; 4 s | 250 | 322 | 0 |

## Many pending activities

Each decision created a task object for every pending activity: twice for the backlog's rows at every site, with two hash sets, and again for idle polls. `DispatchableTasks.getChangedTasks` now skips the
instances that both states share, and at most 128 activities without their own priority are candidates for a direct start.

The simulator ran workflows of 200 and 2,000 activities under a profiler, once each. The samples outside its invariants, relative to those inside them, fell from 1.72 to 1.08. Its total CPU time per activity did not change
beyond the noise, at 2.3 to 2.6 times that of 200, but the invariants are quadratic too. Real processes were not measured. Six listeners still scan the list once per decision, at 1 to 4% of the samples each.

## Pacing an old backlog

Workers that return to a backlog keep as many calls in progress as they have polls, and another queue's signals wait behind them.

| Option | Result |
| --- | --- |
| A permit of the pacing budget at the leader, with a longest delay | Rejected on paper. A claim holds its poll for 250 ms, so the rate could not fall below four tasks per poll and second. Thousands of polls would not be slowed |
| A rate at the rendezvous node | Rejected on paper. A node whose fetch returns nothing forgets the backlog, and new tasks overtake it whatever their priority |
| The budget of the rebuilds | Rejected on paper. Its debt of up to 2 s would stall dispatch after a failover, and the backlog's own commits would count as live |
| **Delay the fetched batch at the poll's node, with a budget of its own** | Chosen. The order of the queue holds |

The budget follows the starts and signals of the workflows that own no old task. A queue that tasks join half as fast as they leave it is not paced: its
steady load could otherwise be held below its demand to protect a few signals. Workflows of chained steps are therefore never paced, only wide fan-outs.

`check --scenario backlog --nodes 1 --scale 0.1 --load 5`, with the active node on one core:

| Server | Signal p99: steady, beside the backlog | Activities per second |
| --- | --- | --- |
| Before | 16.6, 83.4 ms | 1,278 |
| Paced | 15.1, 27.6 ms | 899 |
| Also pacing by the p99, three runs at a load average of 125 | 13.5, 64.3; 13.5, 40.5; 11.6, 19.4 ms | 655; 638; 815 |

Twice the steady value is met in two of these four runs. The first fetch and the first assignment are not limited, and may cause the rest. Timers and failing activities were not measured.

One run on a machine that ran three other scenarios, with the checker on one core, had a p99 of 721 ms before the workers returned and 5.1 s afterwards. It shows nothing about the pacer, and was not explained.

## Recovery, against 0.3.0

One run had not been normal 40 s after the overload, beside builds on the same four cores. The guess was that the guaranteed starts kept a small site saturated. That was wrong: side by side on an idle
machine, with one core per active node and `overload --duration 60s`, both releases recovered. One run each.

| Server | Peak steps/s | Mean, lowest 10 s | Latency normal after |
| --- | --- | --- | --- |
| 0.3.0 | 1,741 | 94%, 87% | 10 s |
| 0.4.0 | 2,137 | 85%, 76% | 8 s |

The lowest interval of 0.4.0, 1,613 steps/s, is above that of 0.3.0, 1,518. Its closed loop varied as much, from 1,502 to 2,106.

A later run of four minutes peaked at 2,644 steps/s and recovered in 8 s. Its mean was 85%, and 6 of 24 intervals were below 80%, the lowest at 68%. Five are within 4 points of 80%. The dips recur every 70 to 80 s, and were not profiled.

## Repeated starts

A repeated start had the chance of a new one. The guaranteed starts now go only to a workflow ID that has been refused for half as long as the longest of the last second.
First in, first out for all starts was rejected on paper: at three times the capacity every client would then wait until its deadline.

## A load that stopped after a failover

`failover-at-peak --rate 1500` ran no step from 25 to 29 s after the kill on, in two of two runs. The server was healthy. A signal to a workflow whose start is stranded now gets `UNAVAILABLE` instead of `NOT_FOUND`, the load generator
exhausted its retries, and it stops at its first failure. At 100 steps/s a start is rarely stranded. The generator now treats that answer as a refusal, and sends the signal when the site is back.

With that, three runs at 1,200 steps/s on one node of three cores had a p99 of 75, 43 and 30 ms from 20 to 30 s after the kill, and 73, 42 and 40 ms before it. The backlog of the outage was gone after about 16 s.
No change to the server was made for this.

## On slow disks, and after a failover

`check --scenario overload --duration 2m --load 5 --variant NAME`, one run each, with all nine nodes and the generator on three cores of a busy machine. **80% is not shown in any.**
All three passed their checks, without a repeated step, a failover or an expired lease.

| Variant | Peak steps/s | Mean, lowest 10 s | Latency normal after | Evictions |
| --- | --- | --- | --- | --- |
| `plain` | 1,197 | 72%, 51% | 7 s | One, in the first 20 s of the cluster |
| `slow-disk` | 707 | 88%, 71% | 9 s | None |
| `after-failover` | 872, at the first site | 46%, 20% | 27 s | None |

These runs cannot judge the admission rules. In the first, the closed loop before the overload fell from 996 to 625 steps/s by itself, and the peak came in the overload's last 20 s.
After the failover, the rate rose from 176 to about 500 in two minutes, and step p50 stayed below 1.6 s, so no queue grew. The first site had needed 90 s to reach its peak too.
The probable cause is that six JVMs compiled on the same three cores: those of the new site, and those of the returning one. That was not profiled.
The workload is warm and `slow-disk` delays only syncs, so neither variant reaches [the queue of history reads](bugs/limits-2-reads-for-timed-out-tasks.md).

Three observations from the run on 3 x 10 machines were read in the code, and not changed:

- A failover for leaderless partitions began 17 s after the first of two power cuts. The second came 2 s later. Its node counts as live for four more heartbeats, and polls every 2 s find the outage up to 2 s late and round its 11 s up to 12.
- One standby began a full snapshot for another on a capped link. A shipper does that if its peer's position is unknown or omitted, but no path to that was found for a deployment of one namespace.
- Throughput stayed at a third for a minute after all sites restarted. The run above rises as slowly from a cold start.

`node-faults --fault kill,pause --load 20` was repeated twice to explain a write of 7.8 s, at a load average of about 150. Commits took over a second before any fault, so its writes of 16 and 17 s show nothing.
The second run did not finish. It killed a node about a second after a paused one had resumed, which was probably still excluded, and then waited for that site without restarting the node.

## What the falls are

`check --scenario overload --load 5` on an otherwise idle 32-vCPU guest, with the active nodes pinned, and their threads' CPU time sampled every 10 s. One run each. **The lowest 10 s miss 80% in all but one.**

| Variant; cores per node; length | Data | Peak steps/s | Mean, lowest 10 s | Normal after | Wait for the host, s |
| --- | --- | --- | --- | --- | --- |
| `plain`; 1; 5 min | 27 nodes on one disk | 3,887 | 71%, 50% | 30 s | 155 for these three, side by side |
| `slow-disk`; 1; 5 min | The same | 2,742 | 57%, 24% | 4 s, from a baseline p99 of 848 ms | |
| `after-failover`; 1; 4 min | The same | 3,752 | 64%, 32% | 18 s | |
| `plain`; 1; 4 min | In memory | 4,128 | 89%, 78% | 7 s | 147 for these four, side by side |
| `slow-disk`; 1; 4 min | In memory | 3,115 | 90%, 79% | 5 s | |
| `plain`, with another pacer | In memory | 4,273 | 85%, 76% | 6 s | |
| `slow-disk`, with another pacer | In memory | 3,207 | 89%, 82% | 4 s | |
| `after-failover`; 2; 2 min | In memory | 9,903 | 82%, 49% | 7 s | 5 |
| `plain`; 2; 10 min, with the default `store-memory` | In memory | 11,354 | 83%, 68% | 5 s | 356 |

- **The deep falls came with the shared disk.** In them the nodes were idle for up to 70% of the time, and they recurred every 35 s in all three clusters, whatever their rate. In memory they are gone.
  Which stall of that disk caused them is not known: 27 writers that only overwrote 325 MB/s met none.
- **After a failover**, the first 10 s had 49% and the next 66%. All later ones had 81% or more. The compiler then took 16% of a core, and the standbys' warm-up had done only 60% of its steps. Neither was isolated as the cause.
- **Compactions** take up to 28% of a node's one core. The other pacer followed the rate of flushes, and began to double at 20 files. It gained nothing beyond the noise, and let level 0 reach 27 files, so it was dropped.
- **Ten minutes** had 22 of 60 intervals below 80%, and they did not follow the compactions. The host took far more than in other runs, but when was not recorded.
- A node was evicted for its CPU in the third and the fifth run. No lease expired in the runs that finished. The fourth, sixth, seventh and last were stopped at a time limit before their final checks and the search of their logs.

The next step is a run on machines with disks of their own, which records the stolen time of each interval.
