# Three sites of 30 machines

90 nodes of 4 cores and 15 load generators of 8, with round trips of 40, 95 and 150 ms and 0.5% loss each
way. The first series ran at 10bc52e, and eb984be for the last rates.

## First series

30 million workflows of five events were created through the API in about nine minutes, and took 1.6 GB per
node. 120,000 workers then attached, with a connection and four polls each, on 12 to 15 task queues.

Under 10,000 steps/s, with `anabranch check --scenario external` in a second namespace:

| Fault | Result |
| --- | --- |
| A node is killed for 20 s | The longest step in one load generator took 1.5 s |
| Graceful failover, and back | 0.6 and 0.9 s, with empty lag windows |
| Each node's links to other sites are capped at 1 Mbit/s for 30 s, then the active site is killed | The last partition activated about 10 s after the kill, with a window of 38 s |
| The site returns after 40 s | 385,963 stranded events arrived, and nothing was left to reconcile at the next look, 80 s later |

The checker passed: 19,268 saved steps, 8,742 signals, 130 forks, 620 rolled-back steps, 212 re-injected
inputs. The load generators each counted 260 to 760 repeated steps, whose results were stranded or lost with
the killed site's connections. The cap stands in for held replication, and also delayed lease traffic.

## What it found

- **A client at a standby could not read what it had just written.** With `forward-writes`, a start was
  relayed, but the wait for its result was served locally and got `NOT_FOUND`: 4% of workflows. Such reads
  are now relayed. That broke promise 2, and such reads now wait for the run (journal/simulator.md).
- **Few pollers limit throughput before the servers do.** With 16 per worker, 100,000 steps/s offered gave
  43,000, below the 52,000 at a lower rate, because a task from the backlog takes a commit of its own. With
  48, 75,000 steps/s were sustained.
- The machines' user-space network took about a core of each node, so latency here is an upper bound.

## Second series

The same size with 12 load generators and 1% loss each way. The 30-node figures of docs/performance.md are from 7d00b3e, and those of
3 and 10 nodes from 127d8f3. Three of 33 machines for the active site were left out after a CPU test, because they were the slowest or lost the
most time to other guests. Creation took nine minutes at 55,000 starts/s, and 2.4 GB per node. Time limited the histories to five events: the
disks had room for about eight times the data.

With `anabranch check --scenario external` beside the load: a node was killed for 60 s, the namespaces moved away and back, and the links
of the active site were capped at 1 Mbit/s per node. The checker passed, with 18,148 steps, 7,908 signals, 79 forks and 109 re-injected inputs.

The plan was 45 s of that cap and then a kill. The cap also queued lease traffic, so the site lost its lease after about 15 s, while alive, and
the window was 18.5 s. It was killed 30 s later. The time from a kill to the first step was therefore measured separately, without lag. When
the site returned, it was 5.7 million events behind. The load generators counted 56,000 repeated steps, whose results were stranded, and 421
waits for workflows whose starts were stranded ended in `NOT_FOUND`.

### Bottlenecks

Single runs, with the highest rate held and its p99.

| Nodes | e733575 | Afterwards | What limits it now |
| --- | --- | --- | --- |
| 3 | 5,600 steps/s, 830 ms | 13,200, 290 ms | CPU. Data loops 42%, gRPC 22%, compaction 12%, beside 0.8 cores for the machines' network |
| 10 | 21,500, 366–1,054 ms | 41,500, 290 ms | Not saturated: 2.6 of 4 cores. Queueing at the slowest machine |
| 30 | 75,000, 220 ms (eb984be) | 104,800, 287–799 ms | Data loops 37%, compaction 23%, gRPC 18%, with 3.3 of 4 cores on the busiest machine |

The first column is not a clean baseline. It had fewer pollers at 3 nodes, which forced tasks through the backlog, and at 10 nodes one machine
lost half of its time. Its profile at 10 nodes had 27% in context switches and wake-ups, and 14% in the log writer. That led to
[sockets on the loops](socket-loops.md) and direct log writes.

A p99 of 50 ms is out of reach here at any useful rate. A step crosses the site's network six times there and back, and the p50 at the lowest
rates is 27 to 35 ms.

### Wrong guesses

- The first run on one queue had latencies of seconds. I blamed the load generators' collector and changed it, to no effect. Their workers
  had equal sticky queue names, so twelve processes took each other's tasks.
- With 40,000 workers on one 8-core load generator, the reconnection looked slow. The generator was saturated: spread over twelve, it takes 2 to 4 s.
- The 1,500-byte runs set that size on the routes between sites only.

## Not run

Fairness across partitions under a backlog is tested only in the simulator (`MatchingTest`). No run had 1.2 million stranded events or long
histories at this size.

## Frames by node and partition count

The simulator at 0551d100, three sites and 60 workers, one run each. It starts 1,000 workflows of one activity per second, whatever the size of the site.
The counts are of frames that the active site sends. They show no CPU time, and a fixed total rate gives larger sites smaller batches.

| Nodes | Partitions | Data frames per workflow | Their KB | Replication frames per workflow | Their KB | Idle frames per node and second |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 128 | 16.1 | 13.8 | 3.3 | 1.6 | 360 |
| 10 | 128 | 24.2 | 15.2 | 3.4 | 1.6 | 204 |
| 30 | 128 | 26.6 | 15.6 | 3.5 | 1.7 | 121 |
| 10 | 1,024 | 29.7 | 15.8 | 6.9 | 2.2 | 751 |
| 30 | 1,024 | 36.2 | 16.2 | 6.8 | 2.2 | 430 |

On 30 nodes, 1,024 partitions cost 36% more data frames than 128, and twice the replication frames.

## Growth on one machine

Three sites at 540e162d on an idle 32-vCPU guest, 40 ms apart, under `cold` with 100 steps/s per active node. One run each. The nodes ran with
the first JIT tier only, because 90 optimizing compilers would have taken all cores. The figures are those of the active site, and the load's are per offered step.

| Nodes | Partitions | Idle CPU per node, ms/s | Open files per node | CPU per step, ms | Data KB per step | Achieved steps/s |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 128 | about 65 | 204 | 13.4 | 17.8 | 302 of 300 |
| 3 | 1,024 | 135 | 201 | 14.5 | 22.7 | 301 of 300 |
| 10 | 128 | 78 | 316 | 9.4 | 10.6 | 1,014 of 1,000, p99 1 s |
| 10 | 1,024 | 129 | 352 | 9.3 | 14.4 | 805 of 1,000 |
| 30 | 128 | 58 | 450 | 4.3 | 7.0 | 1,455 of 3,000 |
| 30 | 1,024 | 209 | 537, idle | | | `bench` ended before its first phase; the cause was not recorded |

**The experiment failed as a measure of CPU per step.** From 3 x 10 nodes on, the machine was saturated, so the falling cost is batching under overload. It does show that
a node's idle cost does not grow with the node count at 128 partitions, that it has about nine more open files per further node, and that 1,024 partitions cost 8% more per step than 128 on three nodes.

Frames by method, in the simulator, at 1,000 workflows of one activity per second:

| Frames | 3 nodes, 128 partitions | 30 nodes, 1,024 partitions |
| --- | --- | --- |
| Raft, per workflow | 13.9 | 27.8 |
| Forwarded starts and completions, per workflow | 4.1 | 7.7 |
| Replication and watermarks, per workflow | 3.6 | 6.8 |
| Raft, per idle node and second | 140 | 292 |

Forwarding is bounded: at most every call is forwarded once. Raft frames grow because a leader's partitions have followers on all other nodes, so a cycle's messages share no frame.
Placing them on a few fixed sets of followers would restore some of that, and concentrate a dead node's load. It was not tried.

A profile of 100 simulated nodes with 1,024 partitions found two costs in the controller that grow with the product of both counts:

| Cost | Before | After (4d49c81c) |
| --- | --- | --- |
| Planning after a node joins, on the control loop | 315 to 813 ms | 17 to 77 ms, with equal plans. It searched all nodes for replicas that could not improve |
| The check for a missing replica in each heartbeat | A sixth of the idle site's samples | Builds no message per group; not measured again |

I suspected that the greedy leader balance left busy nodes. It does not: the busiest node had the least possible count in every case but a site grown to 10 nodes (14 instead of 13).

## Cold state at full scale

**The question.** Do 3 x 30 nodes with 30 million open workflows and 40,000 workers per site hold 10,000 cold steps/s at a p99 of 50 ms, also through the
loss of a node and of the active site? What is the highest rate, what limits it, and how does its rate per core compare with that of three nodes?

One 32-core machine cannot answer it. It saturates at 3 x 10 nodes and 1,000 steps/s (above), and 90 nodes need about 500 GB of disk for that population.
The node count is part of the question, so the smallest cluster has 90 servers, load generators for 45,000 steps/s, and a deployment of 3 x 3 nodes on equal machines for the comparison.

### Procedure

One run of f8a3a581 on 114 guests with 475 cores, for 70 minutes and 531 core-hours. docs/performance.md has the machines and the results. The whole procedure first ran twice as five nodes and two generators on two cores.

| Need | Why `bench` did not do | What ran |
| --- | --- | --- |
| Several rates and faults on one population | A failed call ends `bench` and deletes its population file, and the population took 37 minutes | `ScaleLoad` (548eaa0f, removed in 1c005498): one process per generator, which reads its rate from a file |
| Clients that follow the active site | It has fixed addresses | Health checks as in the HAProxy example. Each worker has two addresses of its own site. Retries back off from 0.1 to 5 s, and do not end after a minute as an SDK's do |
| Latency after a rollback | A step's index then belongs to another signal, so `bench` counts a new step as a repeat, and an old one as slow | The time from each signal to the first execution of the step that it causes, in buckets of 4% that were merged over the generators |
| Held replication, with leases flowing | A cap on the link also ended the lease, in the second series | `ptrace` stopped each node's thread `peer-network-0` while it waited in epoll. The lag window began 0.3 s before that |

The population was 29 million steps and 28.2 million short workflows, written at the same time. The steps went at 14,000 to 18,000 per second, and the last short workflows alone at 36,000.
Workers missed their caches only afterwards, so the disk cache was empty. Its hits per step rose from 0.18 to 0.55 in six minutes, and the p50 fell from 62 to 30 ms.

### The clients' record

| Check | Result |
| --- | --- |
| `check --scenario external`, through all faults | Passed: 13,266 saved steps, 8,051 signals, 74 forks, 332 re-injected inputs |
| The result of each signalled workflow against its signals and executed steps | 2,564,973 were right. One wait got `NOT_FOUND` for a stranded start, as documented. Its history was read afterwards: completed, with each of 32 signals once and 31 steps |
| Accepted signals without a step | None |
| Short workflows | The count of running workflows was exact, and so were 169,200 sampled histories |
| Each of 75,663 repeated executions is in `rollback steps` | Yes, by workflow ID and step index. The report had 75,750 rows |
| A repeated step had been acknowledged inside the lag window | 74,760 of 74,761. For 846 more the generator had dropped the time, and 56 had no acknowledgement |

The one other acknowledgement came 103 s after the kill, and 0.9 s before the repeat. Its workflow's three earlier steps were acknowledged in the last 0.5 s before the kill. That fits the documented
answer to a repeated result that a losing branch has stored. I did not read that history before the machines were gone, so it is an inference.

About 14,300 signals waited over a minute for stranded starts, and an SDK would have failed them. The workload exaggerates that, because it replaces a busy workflow after 30 signals.
The run has no forked history above 450 events, so it says nothing about large rebuilds.

### What grows with the node count

| At the highest rate tried | 3 nodes | 30 nodes |
| --- | --- | --- |
| Steps/s per node | 1,660 | 820 |
| Server CPU per step, ms | 1.35 | 2.07 |
| Network and kernel per step, ms | 0.6 | 1.3 |
| Data KB per step between the site's nodes | 8.3 | 11.1 |
| Stolen CPU time: mean; worst node | 2.6; 4% | 11; 46% |
| Packets sent per node and second, while the population was written | 5,800 | 24,000, at less than half of the work per node |

Packets grow most. A node of 30 has 615 peer connections, so a cycle's messages rarely share a packet, as the simulator's frame counts had predicted. These guests pay about 27 µs per packet, counting both directions.
The profile of a node is flat: data loops 54%, gRPC 18%, the log's writer 9%, with `send` at 7%. **Nothing was fixed.** Few fixed sets of followers per leader remain the first thing to try,
and then 128 partitions against 512. The comparison is not clean, because the three nodes were less disturbed, and the worst of 30 machines is worse than the worst of three.

Two further findings are open:

- Stolen time moved between the guests. Evicted nodes that were healthy again sat out their doubled wait and filled the limit of one in five, so a node that then lost 40% of its CPU kept its leaders.
- `rollback steps` took 252 s for 75,750 rows, during the completion of all workflows. It reads its pages one after another.

### Wrong guesses

- I expected 35,000 steps/s for the population, from the CPU per step on one machine. The network's CPU halved that.
- From the population's 18,000 steps/s, I expected saturation below 25,000 at the second site, and ended the rates there. It held 98% of them, so the saturation throughput is unknown.
- I blamed CPU starvation for the early end of `bench` at 3 x 30 with 1,024 partitions. A repeat had 56% of the machine idle, a client that could not connect for 30 s, and 12,562 unhandled exceptions in Netty pipelines.
  Lowering the link emulator's limit of open files on 3 x 3 nodes gave the same error and the same warnings, with `Too many open files`. It relays every connection between the sites, and had a limit of 20,000.
