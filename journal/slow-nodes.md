# Slow nodes and starving tasks

## Problem

With one of three nodes sending every packet 100 ms late, step p90 rose from 58 to 450 ms, and some steps waited for the whole fault.
The node met every Raft and heartbeat timeout, so it kept its leaders and clients, and nothing was logged.

## Detection

| Option | Outcome |
| --- | --- |
| Fixed latency thresholds | Not built: overload would evict every node |
| Compare request latency | Not built: an evicted node has no requests by which to show its recovery |
| Ping all peers | Not built: 870 pings a round on 30 nodes |
| Each node probes itself, and the site controller compares | Chosen. The faster of two pings is slow only if the sender is. One controller can bound the evictions. |

What failed on the way:

- Timing the sync on the log's writer thread saw nothing in the simulator, where a blocked thread's clock stands still. The witness's
  periodic write is timed from the control loop instead, which also covers the log's queue.
- The fourth highest of ten samples stayed high for a second after a network cut had healed, and evicted a healthy node. Three low
  samples in a row now end it.
- A controller that is cut off answers its own heartbeats, and considered itself connected.
- On a busy machine, a restarted node was evicted for a queue delay of 424 ms against 5 ms, a few seconds after it had become ready. The
  probable cause is code that is not yet compiled, so a node now reports no queue delay for its first 30 s.

A sync delay of 100 ms on one of three nodes does not slow steps at all, because the two followers form a quorum without the leader.

## Starvation

The first guess was that hints travel back and forth between a rendezvous node and a slow node without meeting a poll. In 15 simulated
configurations with a 100 ms delay the longest wait was 0.7 s, so that guess was wrong.

The cause is `backlog_count_hint`. A worker with a sticky backlog polls no normal queue, so new workflows wait behind every newer
sticky task. The hint is now zero while the normal queue's next task has waited for a second. Eager activities bypass a queue in
the same way, and stop under the same condition.

Three nodes and the load generator shared three cores, at 350 steps/s with 8 pollers. One worker was fixed to the slow node.

| Hint | Longest step, two alternating runs | Highest p99 of 5 s |
| --- | --- | --- |
| Always sent | 5.2 s, 5.3 s | 2.7 s, 4.9 s |
| Withheld | 2.6 s, 2.1 s | 2.4 s, 1.9 s |

Offered 4,000 steps/s, the same cluster completed 517 and 564 a second with the hint always sent, and 628 and 553 with it withheld.
No node was evicted. At 500 steps/s with the slow node the cluster was saturated, refused starts, and the load generator saw steps
of up to 38 s, while the longest recent wait for a poll on the one node that was read was 2.1 s. The probable cause is the retries of
refused starts, which count toward a first step.

## Metrics

A stored backlog count would add a write to each waiting task, and a periodic count would scan tombstones. A leader instead scans its
backlog once per session and adds the changes. A single-threaded loop over the timers, gauges and clock reads of one step, with both
tasks in the backlog, took 1.4 to 1.7 microseconds.

## Paused nodes

A pause of 3.7 s, measured earlier, did not recur. Eight pauses and cuts of real processes delayed a write by at most 2.4 s, and 230
simulated ones by at most 2.7 s. The bound is an election timeout of up to 2 s, plus 0.5 s in which the former leader may still answer.
Neither was changed.

## Separate machines

Nodes had 2 cores each, a heap of 3 GiB, 192 MiB of store memory and 8 MiB of workflow cache. Three nodes had 12 partitions, 10,000
workflows and 6 workers. Ten had 40, 20,000 and 10. The median round trip was 2 to 3 ms, and the network took a quarter of each node's CPU.

Three nodes had a p99 of about 60 ms at 500 steps/s and 75 ms at 700, and saturated near 2,000. Ten nodes had 83 ms at 600 steps/s and
104 ms at 1,500, two minutes after their start. They therefore got the rate per node of the three. They ran changes 1 to 5 below, and
the 45 s variant of change 8.

| | Observation | Cause | Change | Result |
| --- | --- | --- | --- | --- |
| 1 | Steps of 8 and 31 s after an eviction | HAProxy closed the node's connections, with tasks in transit | `/active` answers 404, which drains | None after an eviction since |
| 2 | With 16 busy loops, tasks resumed 4 s after the eviction | Probably the transfer, which needs several cycles of the slow leader's loop | A follower starts the election | No gain by itself: the longest step went from 8.1 to 8.5 s |
| 3 | The same | Histories showed tasks that were started for the slow node's polls, and given back 7 s later | Early heartbeats, refusals by a superseded leader, release without a wait | 9.2 and 6.9 s: no proven gain |
| 4 | Four busy loops: evicted after 11 s | The queue delay is ignored beside peers that are 60% busy, as they are at this load | Compare the CPU that other processes take | 4.6 s |
| 5 | A false eviction in another run, at 80% load, for a timer delay of 24 ms | Full garbage collections | 40 ms beside busy peers | Not rerun. A throttled node is now evicted after up to 4 s, and before after 2.6 and 3.0 s |
| 6 | Row 4 was still slow | Each latency stayed near its threshold | Compare their sum | With 7: 2.4 s |
| 7 | | One low report restarted the confirmation | Tolerate one | |
| 8 | A rolling restart delayed steps by 9.9, 6.4 and 5.1 s | Leaders and clients returned to uncompiled code | Synthetic steps before readiness | 45 s (1,800 steps): 2.4 s. 90 s (7,400 steps): 1.5 s |

The baseline of row 8 was an older build. One later restart without the warm-up, of a node that got no clients, delayed a step by 1.4 s.
Returning leaders slowly was not built: the next node's stop gives the new process half of the site's leaders and clients at once.

What remains is a node that has a fifth of the CPU that it needs. It accepts calls for 3 s and holds their tasks until it has worked them
off. Leaders could fail the workflow tasks that they have started for an evicted node, but not the activities. That was not built.

A second limit showed by accident. On three nodes, a slow node stayed for 16 s, because a recovered one was still waiting for its return.
One node was evicted without an injected fault, at 1,200 steps/s and two minutes after its start, with a round trip of 56 ms against 2.5.
The cause is unknown.

### Each second

Step p99 and maximum in milliseconds, from the first second of the fault. The last entry is the first normal one.

| Nodes, fault | Evicted after | Seconds |
| --- | --- | --- |
| 3, network | 2.7 s | 463/484, 802/843, 798/841, 839/977, 116/126 |
| 3, 50 disk operations/s | 13 s; when syncs became slow is unknown | 87/102, 70/74, 104/114, 85/113, 49/64 |
| 3, four loops | 2.4 s | 177/186, 538/555, 579/648, 857/1001, 1151/1257, 156/173 |
| 3, throttled, changes 1 and 2 | 2.6 s | 348/465, 357/383, 410/517, 802/909, 207/705, 100/105 |
| 3, throttled, two minutes after the start | 3.9 s | 279/288, 658/790, 1221/1410, 1445/1708, 1464/1612, 2801/2887, 2357/2469, 246/279, 229/297, 334/374, 347/524, 118/143 |
| 3, throttled, six minutes after the start | 3.4 s | 394/431, 757/909, 674/791, 739/941, 643/801, 108/132 |
| The same, another node | 3.1 s | 516/574, 657/681, 738/868, 757/857, 91/99 |
| 3, sixteen loops | 2.7 s | 163/222, 887/912, 1933/2021, 2504/2697, 3393/3745, 3266/3446, 4517/4706, 5898/6250, 6754/6914, 101/109 |
| 3, kill | | 788/899, 85/103; later one step of 10 s |
| 3, pause | | 51/54, 125/1037, 2928/2994, 3145/3665, 101/120; later 8577/10190 |
| 10, network | 2.7 s | 441/804, 579/782, 623/806, 859/1194, 192/297, 123/175 |
| 10, 20 disk operations/s, beside another evicted node | 2.9 s | 100/136, 130/240, 121/197, 320/450, 203/298, 235/390, 144/202 |
| 10, four loops | 3.0 s | 356/541, 477/701, 341/458, 1016/1236, 207/314, 167/226, 306/409, 109/148 |
| 10, throttled | 4.0 s | 447/546, 596/722, 492/737, 746/1020, 830/1486, 2410/2592, 319/374, 154/211 |
| 10, sixteen loops | 2.5 s | 101/494, 1183/1353, 1838/2080, 1651/2132, 3031/3645, 3588/4024, 267/4796, 127/196 |
| 10, kill | | 204/286, 1030/1245, 684/883, 358/418, 565/701, 533/742, 381/483 |
| 10, pause | | 159/256, 1792/2158, 2261/3129, 286/440; later 9617/10428 and 254/31146 |
| 10, all sent packets lost | | 196/265, 1122/1346, 1949/2254, 2246/2568, 261/320; later 6955/10076 and 194/31146 |

The last three rows are from the larger of two load generators, which offered 1,400 of 2,000 steps/s. The pause also caused 299 refusals
with `RESOURCE_EXHAUSTED`, and one stop of the rolling restart caused 374. SDKs retry those.

`check --scenario resize` passed seed 1 with all 15 nodes on one 8-core guest. Its longest writes took 10.3 s while six nodes started
there, 1.7 s while the site shrank, and 3.7 s during the restarts.
