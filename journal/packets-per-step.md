# Packets per step

## The question

On 30 nodes a step takes 37 packets ([where-the-time-goes.md](where-the-time-goes.md)). Which messages are they, and what does each way of sharing them gain in packets, CPU time and latency?

Nine nodes on four cores of one machine were saturated at 300 steps/s, a tenth of the real rate per node. Sharing depends on that rate and on the round trip, so they
cannot answer it. The smallest cluster that can is one site of 30 machines, with a few load generators and a small population.

| Run | Question | Stolen time | Core-hours |
| --- | --- | --- | --- |
| 1 | Which messages, and which switch removes them? | 16 to 24%, so it gave counts and no latencies | 31 |
| 2 | What does each switch cost in latency? It chose 30 of 42 machines by a CPU test | 11% | 29 |
| 3 | How does the result compare with 0f843d5b and with three nodes, also when a node dies? It chose 30 of 34 | 2 to 4% at 10,000 steps/s | 142 |

All had AMD EPYC guests with 4 cores, 512 partitions, 40,000 workers and about 10,000 workflows, under `scale-load`. Their network runs in user space, and a packet cost 108 µs in run 3.
**Smaller than full size:** there was one site, so no replication, and the workflows stayed in memory.

## The result

**Packets fell by 26%, and the median step by 29%. CPU per step fell by only 5%. The targets for packets and for the p99 are missed, and that for the rate per core is not established.**

Run 3, with three alternating deployments of each build and the generator of 9bfda3ee. The middle rows are 9bfda3ee with the earlier placement, so they show the placement's own gain.

| 30 nodes, 10,000 steps/s, 30 s each | Packets per step | p50, ms | p99, ms | Quorum, ms | CPU per step, ms | Syncs per step |
| --- | --- | --- | --- | --- | --- | --- |
| 0f843d5b | 36.9, 35.9, 36.0 | 31, 31, 31 | 193, 137, 211 | Not timed | 7.54, 7.57, 7.45 | 4.3 |
| Scattered replicas | 31.6, 31.8, 32.0 | 26, 26, 26 | 125, 177, 115 | 5.5, 5.0, 5.2 | 7.43, 7.42, 7.45 | 4.3 |
| **9bfda3ee** | 26.9, 26.2, 27.2 | 22, 24, 20 | 96, 149, 125 | 4.2, 4.4, 4.1 | 7.06, 7.13, 7.13 | 4.5 |
| 9bfda3ee on 3 nodes, 1,000 steps/s | 23.4, 22.5, 23.8 | 17, 17, 16 | 74, 53, 57 | | 6.51, 6.46, 6.45 | 4.8 |
| 0f843d5b on 3 nodes | 22.6, 24.1, 22.6 | 19, 19, 19 | 97, 63, 57 | | 6.37, 6.53, 6.58 | 4.7 |

| The highest rate offered, 10 s each | Steps/s | Packets per step | p50, ms | p99, ms | CPU per step, ms | Idle, % |
| --- | --- | --- | --- | --- | --- | --- |
| 0f843d5b | 39,246, 40,511, 40,000 | 16.1 | 355 | 2,597, 1,686, 2,004 | 2.21 | 19 |
| Scattered replicas | 40,116, 40,011, 39,874 | 14.2 | 299 | 918, 1,092, 841 | 2.22 | 19 |
| **9bfda3ee** | 40,097, 40,242, 40,122 | 11.6 | 299 | 842, 1,001, 918 | 2.21 | 20 |
| 9bfda3ee on 3 nodes | 6,030, 6,033, 5,999 | 6.0 | 251 | 649, 546, 649 | 1.55 | 17 |
| 0f843d5b on 3 nodes | 6,037, 6,096, 6,028 | 5.9 | 251 | 772, 596, 596 | 1.50 | 17 |

Neither size saturated. The nine generators were 90% busy at 40,000 steps/s, so no higher rate was tried. The step from 0f843d5b to the scattered build includes all other changes of this release,
such as 0.25 history calls per step instead of 0.43, and leaders by weight.

| Target | Measured | What stands in the way |
| --- | --- | --- |
| Half of the packets | 74% at 10,000 steps/s, 72% at 40,000: **missed** | Three nodes need 23 packets at the same rate per node, and placement can do no better. Fewer need a wait. The best wait tried removed a further 21%, for 8 to 10 ms per step |
| 70% of the rate per core of three nodes | 67% by the rates held, 70% by CPU per step: **not established**. 0f843d5b has 66 and 68% | Every signal and history call is forwarded, over connections too sparse to share packets: 11.6 against 6.0 |
| A p99 of 50 ms, less six round trips | 82, 135 and 111 ms: **missed** | Three nodes have 39 to 60 ms. On 30, two machines that lost over a quarter of their time had 65% of the slow calls |

Of 99 generator runs, 97 checked their workflows, with no wrong result. The other two, both after the kill, had not printed their result when the script stopped them. No node logged an `ERROR`.

## Where the time goes

The third deployment of 9bfda3ee, at 10,000 steps/s. The limits are counted as in [where-the-time-goes.md](where-the-time-goes.md#the-table), with this hardware's round trip of 2.4 ms and packet cost.

| | Measured | Limit | Machine at 50%; 90%; last | Why the last were last |
| --- | --- | --- | --- | --- |
| Typical step | 21 ms: 11 to the workflow task, 1.2 for history and replay, 8.5 to the activity | 11 ms | A signal's p50: 6.8; 7.4; 12 ms | |
| Slowest 1% | Mean 170 ms: 88, 30 and 50 | 11 ms | A signal's p99 at its leader: 15; 29; 56 ms | Slower machines. Two lost 27 and 29% of their time, and still led 15 and 13 partitions against 17 |
| The signal's forwarding | Mean 4.3 ms, p99 25 | 2.4 ms | p99: 20; 22; 50 | The same |
| The loop's queue | 0.38 ms, p99 3.8 | | p99: 3.2; 3.8; 12 | The same |
| The quorum | 4.1 ms, p99 16 | 2.6 ms | p99: 11; 28; 45 | The same, and the leaders whose followers they were, probably |
| CPU per step | 7.1 ms, of which 3.3 in the server | 1.0 to 1.1 ms | User and kernel time: 60; about 63; 67% | The last was a slow processor, with 11 leaders |

| Share of all cores, from 10 s of stack samples | Computing | Sending: the tunnel; the kernel | Wake-ups | Disk | Other | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| 0f843d5b | 18 | 16; 10 | 7.5 | 4.7 | 3.4 | 41 |
| 9bfda3ee | 17 | 15; 8.7 | 7.3 | 5.1 | 3.6 | 43 |

Requests mostly wait for round trips. Under load, a round trip fell from 3.4 to 2.5 ms on the median machine, and its p99 from 9.9 to 6.8. That is where the latency was gained.

**The main wrong guess was that the node count makes a step expensive.** Three nodes take 6.5 ms per step at the same rate per node, against 7.1. The cost is that of a node at a
quarter of its capacity, where each message has its own wake-ups. It shrinks by itself as the load grows, so it limits no rate. And 26% fewer packets saved only 8% of the tunnel's time.

## The messages

Per step at 10,000 steps/s. Frames are counted by a patched transport, and TCP segments by `ss` on three to six nodes, so the columns do not sum exactly.
The disturbed machines of run 1 batched more than healthy ones do.

| | Run 1, scattered | Run 2, with both changes |
| --- | --- | --- |
| Raft frames. Four commits send 16 messages | 13.1 | 11.7 |
| TCP acknowledgements without data, between nodes | 6.9 | 5.9 |
| Responses to clients; acknowledgements to them | 6.1; 1.9 | 5.0; 1.5 |
| Forwarded calls and their replies | 3.3 | 3.7 |
| Announcements of tasks, and their replies | 2.4 | 0.1 |
| Other matching | 1.1 | 1.4 |
| All packets | 32.6 | 29.2 |

No frame carries only a commit index. Heartbeats, witnesses and pings are under one packet per step, by their intervals.

## Few replica sets per node

A loop's leaders had 13 distinct followers, and a loop led 4 to 14 partitions. Now they have 2.2, and it leads 7 to 10. `ReplicaSetOptimizer` gives each node one set for its even partitions and another for its odd ones.

| Option | Verdict |
| --- | --- |
| One set per node | Not built. Two nodes would take all leaders of a third, and could pass none on |
| A constructed layout (`InitialPlacement` in b31947bd) | It ran in run 1. It serves only a new site: one further node shifts every position |
| **Swaps that raise a score** | Chosen. One mechanism serves new, grown and upgraded sites, with any zones. It takes 0.2 s at each start with 512 partitions, and 2.6 s with 4,096 on 100 nodes |
| The same layout at all sites, so that a node ships to one peer | Not built. Its 4 connections would carry the load of about 50. By Mathis's formula they reach 0.5 MB/s at 150 ms, 1% loss and 1,500 bytes, which is about a node's load |

An existing site converges in rounds of at most one copy per node. Moves by the planner alone, for 30 nodes and 512 partitions, which are 1,536 replicas:

| Start | Swapping until nothing improves | Until 75% of the optimal score, as built |
| --- | --- | --- |
| The placement of 0.4.0 | 1,520 moves in 103 rounds, to 2.1 followers per loop | 1,166 in 50 rounds, to 4.0 |
| One node has joined | 140 further moves | None, at 3.0 |
| A dead node has returned | 224 | None, at 3.8 |

Sites of 6 to 10 nodes still make 50 to 150 further moves after such a change, and 31 nodes in four zones with 1,024 partitions about 400. The rounds ran only in the simulator (`ReplicaSwapTest`), and never on real data.

**When a node dies,** from one kill per build at 10,000 steps/s:

| | Worst second, steps/s | Slowest step in the first 4 s | Most leaders on a node | p99 from 10 to 40 s, ms |
| --- | --- | --- | --- | --- |
| 0f843d5b | 9,332 | 2.1 s | 20 | 163 |
| 9bfda3ee | 9,554 | 2.6 s | 23, and 20 after 20 s | 298 |

The higher p99 may be the cost of the transfers that spread those leaders again. That was not traced. In both builds, a few steps waited for a task timeout of 10 or 30 s,
and one step was repeated under 0f843d5b. No node was killed near saturation, where a third more leaders would overload its four peers until those transfers.

## Announcements

A sticky task that found its worker between two polls was announced to all 30 nodes. It now goes to the node that last fetched from that queue, and to all only if that node has no recent poller, or after 500 ms.
That saved 0.6 packets per step in run 2. In run 1, whose generators were late, announcements were 0.7 to 1.2 calls per step, so their cost grew with the overload.

## Rejected

The switches of b31947bd, removed in 2260c7d3, changed every 10 s in one deployment of run 2. Means of four phases. Their p99 belongs to stalls of single generators, and says nothing.

| Variant | Packets | Raft frames | Syncs | CPU, ms | Quorum, ms | p50, ms |
| --- | --- | --- | --- | --- | --- | --- |
| As built | 29.2 | 11.7 | 4.7 | 5.84 | 4.0 | 29 |
| Announcements to all nodes | 29.8 | 11.8 | 4.7 | 5.91 | 4.1 | 26 |
| Entries wait until the peer has answered the earlier ones | 25.8 | 8.5 | 4.7 | 5.67 | 4.6 | 26 |
| The slower follower gets its entries every 10 ms | 25.9 | 8.8 | 4.4 | 5.64 | 4.6 | 26 |
| `TCP_QUICKACK` off after each write | 28.0 | 11.5 | 4.7 | 5.71 | 4.1 | 26 |
| The third and fifth, and the leader's sync waits with its entries | 25.4 | 8.1 | 4.0 | 5.49 | 4.8 | 31 |
| Loop cycles of at least 2 ms | 23.2 | 7.8 | 1.9 | 4.76 | 7.1 | 37 |

- **Waiting for the answer** was finished and tested (4cf6029f, removed in d81dd340). It saves 12% of the packets, but only 3% of the CPU time. On three local nodes at 400 steps/s, in five noisy
  alternations, it saved no CPU time, and the median p50 rose from 20 to 24 ms and the p99 from 82 to 126. The main number is limited by that latency.
- **The deferred follower** gains the same, and leaves acknowledged data on two disks for longer.
- **Delayed acknowledgements** removed 0.6 of 7.4, for a system call per write. Most are sent by a caller 40 ms after a reply, on a connection that has no further call by then.
- **A minimum cycle** is the only large gain in CPU time, 18%, and `resources.min-loop-cycle` offers it. It adds about 10 ms to a step, while idle cores are what a lightly loaded node has most of.
- **One connection per pair of nodes** was not built. A node still has about 240, most of them for forwarding. It would save some acknowledgements, and add a thread's wake-up to every second message.
