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

Where the time went in the fourth row, which is the last warm profile:

| Threads | Share | µs | Roofline |
| --- | --- | --- | --- |
| Data loops: deciding, Raft, and memtable inserts (11%) | 43% | 365 | 12–115 for Raft, and part of the 145 below |
| gRPC | 18% | 150 | 110–145 for three calls |
| Peer network | 16% | 135 | none counted |
| RocksDB flushes and compactions | 10% | 85 | 145 with the inserts |
| Write-ahead log | 7% | 60 | |
| JIT, background reads, collector | 6% | 55 | |

The profile is flat: no frame outside RocksDB has 5%. The roofline omits forwarding, although two of three
requests reach a node that does not lead their partition. Running sockets on the data loops would remove
two thread hops per message, and is the next redesign to try.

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

## Not done

Universal compaction, smaller blocks, and a comparison of collectors. The runs with ten times the open
workflows and history length. Four short alternating pairs compared the SDK with the protocol driver at
700 steps/s: the driver's cost differed by +16%, -7%, +14% and +35%, which settles nothing.
