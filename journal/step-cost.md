# The cost of a step

## Problem

The roofline of a warm step is 300 to 450 µs over three replicas, and the target is 500 µs. The first
version that ran cost 1,770 µs at 5,000 steps/s.

## Warm steps

Separate machines, three nodes of 8 cores at the active site, the protocol driver. Each row is **one run**,
and several rows change more than one thing, so only the large differences are reliable. The alternating
runs are in journal/baseline.md.

| Change | Steps/s | Active µs | Standby µs |
| --- | --- | --- | --- |
| Four unpaced loops per node (cb5e741) | 5,000 | 1,770 | 600 |
| One loop, a fixed 1 ms cycle | 9,100 | 890 | 420 |
| Two unpaced loops, the parallel collector | 10,200 | 1,000 | 500 |
| The same with load-dependent pacing and references in the origin log | 9,700 | about 850 | 345 |
| The same with memtable insertion hints, and Zstandard level 1 in the last level | 10,200 | 750 | 326 |

In the fourth row one node's reading was lost, and the total assumes that it matched its neighbour.

- **Wake-ups were the largest cost.** Context switches and futex calls were 18% of the first profile, and
  each commit held one transition. A fixed cycle adds its length to every hop of an idle system, so
  `CyclePacer` lengthens the cycle with the loop's utilization, from 12% to 25%. A rate of wake-ups was
  rejected as the signal: one sequential workflow has a high rate, and would have slowed itself.
- **One loop is too few.** It saturated at 9,100 steps/s, with a p50 of 82 ms.
- **The origin log doubled the bytes.** References cut the write-ahead log from 3.4 to about 2 KB per step.
- **The parallel collector** was used for these runs but not compared by itself. G1 stays the default,
  because a full collection of a large heap can outlast a lease.

Where the time went in the fourth row:

| Threads | Share | µs | Roofline |
| --- | --- | --- | --- |
| Data loops: deciding, Raft, and memtable inserts (11%) | 43% | 365 | 12–115 for Raft, and part of the 145 below |
| gRPC | 18% | 150 | 110–145 for three calls |
| Peer network | 16% | 135 | none counted |
| RocksDB flushes and compactions | 10% | 85 | 145 with the inserts |
| Write-ahead log | 7% | 60 | |
| JIT, background reads, collector | 6% | 55 | |

The profile is flat: no frame outside RocksDB has 5%. The roofline omits forwarding, although two of three
requests reach a node that does not lead their partition.

## Cold steps

The first cold run collapsed: 2,560 steps/s of 10,000 offered, on 15 cores, with a p50 of 12 s. A woken step
has four commits, seven calls and usually a read of the whole history. Under backlog the worker's cache
also missed for the busiest workflows, whose histories had thousands of events.

| Change | Active µs per signal, one run each |
| --- | --- |
| Before (e2225a4), 3,000 signals/s, JIT still running | 3,870 |
| Prefix filters, responses passed on as bytes, and the workload change below (0491e9e), 4,000/s | 2,770 |
| History sliced from stored bytes, point reads for de-duplication (02a25eb), JIT still running | about 2,400 |

Prefix filters need a prefix of fixed length, so a hash now precedes the workflow ID in every key.

The workload changed too. It replaced a workflow after 375 signals, so with Zipf traffic the mean history
that was read grew throughout a run. It now does so after 50, which is one start per 50 steps, as at 200
starts/s and 10,000 steps/s. That makes the load lighter. Both columns of journal/baseline.md use it.

The cold target of 800 µs is below two warm steps at their current cost, so it needs that cost halved first.

## Measuring a steady state

The figures above, and the 779 µs of journal/baseline.md, have three faults.

| Fault | Evidence | Remedy |
| --- | --- | --- |
| They include the compiler | It took 130 µs per step after 50 s at 4,600 steps/s on a busy machine | 80 s of load first, and CPU time per thread from `/proc/PID/task/*/schedstat` |
| They omit most compaction | The first one starts after several flushes | A window of 38 s, which is one cycle at 10,000 steps/s; journal/compaction.md |
| 128 pollers were too few | The log held 3.0 transitions per step, and a backlog row for every workflow task. That is why the p50 was 300 ms. | 1,024 pollers: 2.0 transitions |

A run that is still catching up flatters the cost, because its batches are large. The same data loops
cost 777 µs per step at 2,000 steps/s and 310 at 5,000.

Whole runs on a shared machine differ by more than most changes. Formats did not change, so a **mixed
cluster** could run one build on each node of a site, under the same load and noise. Each node's CPU time
was divided by its transitions, and then by the time of its gRPC thread, which no build changed.

## The write path

| Change | Gain by itself | How it was measured |
| --- | --- | --- |
| Fewer rewrites in compaction (73fc82a) | 57 µs at either site, with a store of 2 GB | journal/compaction.md |
| All partitions ship at multiples of 50 ms on the wall clock (35f3bbd) | Standby: 511, 509 and 507 µs became 424, 394 and 400 | Alternating runs at 1,500 steps/s on 8 cores. They include the next row. |
| A transition is serialized once, and a standby stores the bytes that it received (a295650) | 0.7% at either site | Its share of the profile. Below the noise of a run. |
| `BufferedStore` (bf63f86) | 12%, 8% and 0% of the data loops and background threads | Three mixed clusters at 2,000 steps/s; the last was saturated. The node without the buffer had the hints below. |
| Recent events stay serialized (2eb481b) | 0.5% | The profile. Copying them takes back part of what serializing saves. |
| One flush per log segment (7e6d174) | Half as many compactions of level 0 | File sizes. Its CPU time was not measured alone. |

**Aligned shipping.** Each partition had its own 50 ms timer, so a standby woke, sent Raft frames and
synced for every segment. Now they arrive together. The lag's p99 was 225 to 249 ms before, and 224 to 239 after.

**The buffer.** A leader wrote each commit to RocksDB at once: two transitions, a log row and the applied
index, with cold caches. The first plan was to let a leader defer its entries as a follower does. That
would have separated "committed" from "applied" throughout Raft. A buffer in front of the store needs no
change there, because every read already passes through the store. It gains nothing when entries are
large anyway: in a replay with 14 transitions per entry it cost about 1 µs more per step and replica.
The simulator first ran without it, because its checkers observe each put. `VirtualDisk.openStore` now puts it below the observer in every seed.

Its first version let `close` throw when the target refused the last write. `anabranch check` found that
this aborted the restart that repairs a corrupt store.

### Rejected

| Design | Result | Added, removed |
| --- | --- | --- |
| A memtable insertion hint per workflow, not per table | 1.2 µs less per step and replica without the buffer, 0.5 with it, and no consistent difference in four mixed clusters. It costs 224 bytes per workflow and table. | f3bc3c3, 6575891 |
| Universal compaction | Cheaper, but needs twice the disk | The same |
| Encoding RocksDB's batch in Java, for one native call | 8.2, 7.1 and 7.9 µs against 8.4, 7.5 and 8.8 in the replay. That is 0.4% of a step, for a dependency on an internal format. | 2e30b0e, bb22d0f |
| Zstandard level -1 or -3 between sites | At most 1 µs less per step, for 4 to 8% more traffic | Only a micro-benchmark |

**Mutable state was the wrong suspect.** The plan was to replace the protobuf state that each record
rebuilds. The whole applier is 1.4% of the active site's profile, and building `RunState` is 0.2%. The
futures between a commit and its reply are about 1%. Neither was changed.

## Not done

The runs with ten times the open workflows and history length. Four short alternating pairs compared the
SDK with the protocol driver at 700 steps/s: the driver's cost differed by +16%, -7%, +14% and +35%, which
settles nothing.

## The result

Three sites of three nodes on an idle 32-vCPU AMD EPYC guest, alternating, with the load generator of
d1be37b. Each figure is from the last phase of
`anabranch bench --dir sites --driver protocol --pollers 1024 --rate 5000,10000,10000 --warm-up 2s --duration 38s`.

| Measure | baseline | d1be37b | Target |
| --- | --- | --- | --- |
| Steps/s | 9,500; 9,875; 9,739 | 9,600; 9,858; 9,590 | |
| Active-site µs per step | 767, 745, 732 | 533, 479, 497 | 500 |
| Standby µs per step, central | 231, 221, 203 | 165, 143, 145 | 300 |
| Step latency p50, ms | 18, 14, 16 | 18, 16, 16 | |
| Step latency p99, ms | 44, 39, 38 | 41, 33, 34 | 25 |
| Lag p99, ms | 236, 242, 225 | 226, 222, 223 | 250 |
| Temporal's dev server with the SDK, µs per step | 16,778; 15,443; 16,694 | 17,920; 15,716; 17,110 | |
| Its cost over ours | 22, 21, 23 | 34, 33, 34 | 20 |

The median meets the target of 500 µs with no margin, on a store of about 1 GB per node. By
journal/compaction.md, 20 GB adds about 80 µs. The baseline already met the standby target: its earlier
miss came from the method.

## Where the remaining microseconds go

Thread totals are from the median run, in a window a few seconds off the benchmark's. The 246 µs of the
data loops are divided by a profile at 6,500 steps/s on a busy machine, so those rows are estimates.

| Part of the active site | µs | Roofline | Why it is above |
| --- | --- | --- | --- |
| gRPC threads | 126 | 110–145 | |
| Peer sockets, forwarding, and handing replies to gRPC | 92 | none counted | Two of three calls reach a node that does not lead their partition |
| Parsing requests and deciding | 54 | none counted | Protobuf objects on cold caches: about three decisions per wake-up |
| Serializing and staging transitions | 27 | none counted | |
| Building and serializing replies | 22 | none counted | |
| Raft, and the write-ahead log's thread | 59 | 12–115 | |
| Memtable inserts, reads, flushes and compactions | 64 | 145 | |
| Compressing and shipping to two sites | 7 | none counted | |
| Parking the data loops | 12 | none counted | |
| Collector, compiler, control loop and the rest | 23 | none counted | |
| Total | 486 | 300–450 | |

The three parts that the roofline counted take 249 µs, which is below it. The other 237 are work that it
omitted. The largest is forwarding, which needs SDKs that know where a partition's leader is.
