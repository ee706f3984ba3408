# Sockets, loops and wake-ups

## Problem

A step woke a thread 60 times at 300 steps/s, and the peer network's threads took 19 to 27% of a node's CPU.
They only moved frames: each frame crossed from a data loop to a network thread, and back at the receiver.
On the virtual machines that were measured, a wake-up also starts with cold caches. The same gRPC call costs
350 µs at 300 steps/s and 38 µs at 10,000.

CPU below is per step over three replicas, without RocksDB's threads and the compiler. Figures of different
tables come from different machines and commits.

## Peer sockets on the data loops

Each loop now drives a Netty `ManualIoEventLoop`: it reads, runs its tasks, and writes once per socket. It
keeps its own queue and timer heap, and an exception still halts the node. A pair of nodes has one data
connection per loop, and a call takes the one of its partition, so Raft messages change thread only for the
log. Control traffic is on the control loop. Replication and state transfers keep a thread of their own.

One site on 8 cores, with 4 data loops, alternating:

| Steps/s | Before, µs | After (7ed3003), µs | Wake-ups per step |
| --- | --- | --- | --- |
| 300 | 4,555, 5,065, 5,258 | 4,356, 4,091, 4,179 | 59, then 42 |
| 3,000, which saturates the machine | 947, 802, 764 | 953, 770, 824 | 5.3 in both |

The gain is 17% at low load and none at saturation, where every thread batches anyway.

It has a price. A data loop that stalls for 5 s no longer answers on its connection, so its peers close that
connection and treat the node as disconnected for all partitions. Before, only that loop's groups timed out.
TLS handshakes run on the background pool, so that they cannot cause such a stall.

## The length of a cycle

A loaded loop waits for the rest of its cycle before it reads again. Client loops now do so too. Three sites
on an idle 32-vCPU machine at 10,000 steps/s, with huge pages on, and the setting changed every 3 s in one running cluster:

| Cycle | µs | Step latency p50, ms | p99, ms |
| --- | --- | --- | --- |
| None | 569, 511, 555 | 6.4, 11.1, 6.4 | 17, 41, 18 |
| 1 ms, the default | 384, 408, 391 | 15.0, 14.9, 14.7 | 27, 24, 23 |
| 2 ms | 377, 371, 398 | 16.7, 22.7, 17.6 | 26, 50, 29 |

Compactions ran mostly during the unpaced phases, which may overstate the gain. Pacing is still the largest
one, about 30%, and it more than doubles the median latency. At 1,500 steps/s on
8 cores it started too early:

| Pacing starts and is complete at a utilization of | µs | p50, ms |
| --- | --- | --- |
| 5 and 15% | 1,743, 1,288, 1,411 | 11.7, 10.2, 10.6 |
| 15 and 35% | 1,907, 1,759, 1,844 | 8.4, 7.5, 8.7 |
| 30 and 50% | 1,789, 1,608, 1,516 | 5.2, 5.7, 4.3 |
| Never | 1,819, 1,872, 1,818 | 4.6, 5.1, 4.4 |

A short cycle collects too few events to pay. The range is now 25 to 35%, since a loop is 37% busy at
10,000 steps/s.

## Rejected

Both were measured like the cycle, at 10,000 steps/s.

| Design | µs | p99, ms | Added, removed |
| --- | --- | --- | --- |
| Two data loops and two client loops | 423, 427, 407 | 25, 25, 23 | |
| Client connections on the two data loops | 390, 385, 374 | 32, 32, 33 | 8d085e4, 1d24482 |
| The same on three data loops | 480, 446, 442 | 28, 28, 56 | |
| The first row, with the slower follower served every 10 ms | 402, 372, 385 | 34, 29, 30 | 886f331, 14f6412 |

Sharing the loops saves 9%, but client handshakes and 4 MB requests could then delay Raft heartbeats.

Deferring one follower was expected to save a third of the syncs and half of the Raft frames. With three
nodes, forwarded calls fill those frames and other partitions cause those syncs anyway. It saved 1 to 9%
here, 15% at 200 steps/s, and nothing measurable on eight nodes that shared a saturated machine. A commit
then waits for a chosen follower instead of the faster one, and acknowledged data stays on two disks for
longer. On 30 machines it [saved 3%](packets-per-step.md#rejected).

A gRPC server of our own was not built. grpc-java and Netty's HTTP/2 codec are 13% of the profile. By that
profile a thin layer on the codec would save 5%, and one with its own flow control 10%.

## Requests

Requests are forwarded as the bytes that the client sent, and small gzip requests reuse an inflater. The
profile gave them 0.6 and 1.2%. The inflater alone took the client loops from 163 to 159 µs, within the noise.
Reading a request of unknown length through `readNBytes` had been 35% of all allocation.

## Idle nodes

Periodic tasks drifted apart, so each had its own wake-up and packet. `scheduleTick` aligns them within a
node. The phase differs between nodes, so that election timeouts do not coincide. Keepalives fell between
heartbeats and added a packet to each, so they now wait for a second tick.

Two clusters of nine nodes side by side on 8 cores, with the serial collector and no optimizing compiler, one,
two and four minutes after their start:

| | % of a core per node | Wake-ups per second | Resident |
| --- | --- | --- | --- |
| Before | 5.0, 4.2, 4.0 | 131 to 138 | 194 MiB |
| After (64d2d2d) | 3.7, 3.1, 3.0 | 105 to 109 | 196 MiB |

With a server's own options, on 32 shared cores, a node used 3.3, 2.4 and 1.9% after two, four and six minutes,
of which the compiler had 1.0, 0.4 and 0.3.

The target of 1% is missed. A wake-up costs 280 µs on the 8-core machine, which allows 35 per second. The control
loop alone has 40, for two metadata groups, leases, membership and witnesses, each twice a second. Fewer
would need longer timeouts, or one message per pair of nodes for all of them.

Aligned ticks can follow an overdue one at once. The wait of `Admission` counts ticks for safety, so it
has one more.

## Fewer cycles per call

Under `cold`, a data loop's cycle takes 2 ms at 70% utilization, and a forwarded write waited for about nine of them: two at the node
that forwards it, and the rest at the leader and a follower. Most of those visits do almost no work, but left with the cycle's last write.

- **Forwarding stripes** join a client loop of one node to a data loop of another, which removes both visits at the forwarding node.
- **Urgent tasks** handle Raft messages and finished syncs at the start of a cycle, and write before its requests run.

Three nodes of 3 cores at 3,000 steps/s on a busy machine, with the setting changed every 9 s in one running cluster (3e29259b):

| | p50, ms | p99, ms |
| --- | --- | --- |
| Neither | 47, 51 | 214, 173 |
| Forwarding stripes | 36, 35 | 103, 119 |
| Urgent tasks | 34, and one phase lost to a stall | 151 |
| Both | 36, 31 | 117, 83 |

CPU per step did not change. The price is three times as many data connections inside a site.

Giving the compaction, flush and compiler threads `SCHED_IDLE`, or the log's thread a short time slice, changed nothing.
Pinning the two loops of a single node to cores saved 6% in one run, and was not pursued.

## Loaded loops are no longer paced

The [main number](tail-of-cold-steps.md) is limited by the median latency, and a cold step visits a data loop about 11 times and a client loop 6 times. A cycle of 1 ms adds to each visit.
The switches of 64b36180 changed the variant every 2 s in one running deployment, in random order: three sites on a 32-vCPU machine, 6 cores at the active one, `cold` with 8,000 workflows.
Medians of six phases. The virtual cores waited 283 s for the host in 456 s.

| Variant | p50/p99 at 2,602 steps/s, ms | µs | At 3,382 | µs | Closed loop, steps/s | µs |
| --- | --- | --- | --- | --- | --- | --- |
| Cycles of 1 ms | 15.8/46 | 1,402 | 21.1/74 | 1,132 | 5,009 | 753 |
| **No pacing** | 11.1/42 | 1,559 | 15.9/87 | 1,199 | 5,358 | 796 |
| Only client loops paced | 12.1/53 | 1,514 | 15.8/69 | 1,190 | 4,813 | 767 |
| Only data loops paced | 16.0/58 | 1,443 | 18.5/61 | 1,155 | 5,013 | 752 |
| Cycles of 0.4 ms | 13.3/49 | 1,542 | 20.3/73 | 1,183 | 4,633 | 834 |
| No pacing, batches of 5 tasks or a quarter of the queue | 13.5/59 | 1,621 | 20.3/86 | 1,258 | 3,442 | 1,048 |
| No pacing, time slices of 0.1 ms for the log's writer and the readers | 11.8/46 | 1,559 | 16.0/72 | 1,228 | 4,539 | 792 |
| No pacing, RocksDB's threads with `SCHED_IDLE` | 9.6/32 | 1,661 | 14.8/55 | 1,323 | 5,523 | 800 |

The CPU times omit RocksDB's threads and the compiler.

- **The p50 falls by 25 to 30%, for 6 to 11% more CPU. A lower p99 is not established.** The load generator ran with the parallel collector, whose pauses of 15 to 80 ms are in every p99.
  A repetition with ZGC met a host that kept the cores waiting for 3,870 s in 338 s, and every variant had a p50 above 100 ms.
  Three nodes of one core each, on a busy machine, gave a p99 of 54 against 42 ms in one run, and 140 against 118 in another.
- The choice rests on the p50, and on one mechanism less. The price is highest for `warm` below saturation: "The length of a cycle" above has 30 to 45% more CPU. `resources.min-loop-cycle` still buys that back.
- `SCHED_IDLE` looks best, and was not kept. Phases of 2 s let it defer compactions to the phases of other variants. On a starved node such a thread also holds RocksDB's mutex for seconds ([compaction.md](compaction.md)).
- Short time slices halve the time that those threads wait for a core, as intended, and change no latency. That had been expected to be the largest cheap gain.
- One attempt ran two deployments side by side, at fixed rates. Each then saturated at 3,300 steps/s, below both rates, and the attempt showed nothing.
- Without pacing, at 65% of saturation, the log's writer takes 12% of a node's CPU, waiting for sockets and waking loops about 10%, and writing to sockets 9%. That is the cost of small batches.
