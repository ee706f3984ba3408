# JVM options

## The collector

Three sites of three nodes on an idle 32-vCPU machine, `warm` at 10,000 steps/s, a 2 GiB heap limit and
transparent huge pages. Each row is one cluster, with three phases of 3 s. CPU is that of the active site,
without RocksDB's threads and the compiler.

| Options | µs per step | Step latency p99, ms |
| --- | --- | --- |
| G1's defaults | 432, 447, 403 | 29, 29, 42 |
| `MaxGCPauseMillis=8`, `-Xms2g` | 384, 408, 391 | 27, 24, 23 |
| `MaxGCPauseMillis=8`, two gRPC loops | 423, 427, 407 | 25, 25, 23 |
| ZGC, two gRPC loops | 432, 433, 413 | 24, 23, 56 |

The host delayed the first row's processors more than the others', so its difference is an upper bound. A
step crosses three nodes, so it meets the pauses of all three. The default is G1 with a goal of 10 ms. ZGC
cost 2% more here and 9 to 14% more at 300 steps/s. The parallel collector saved nothing that could be told
from noise, and its full collections can outlast a lease.

Under `cold`, G1 paused for 60 to 75 ms every 7 s, because it copied newly cached workflows up to 15 times
before promoting them. `MaxTenuringThreshold=2` limits that. Its gain alone was not measured.

`bench` and `check` use ZGC, since their own pauses of 25 to 50 ms counted as latency of the server.

## Early compilation

A start or a signal was 3 ms slower than on Temporal's dev server. The guess was the fsync and the
network round. The profile was flat and nearly all in the interpreter: the JVM compiles a method after 200
calls, and a test of 200 operations spreads over three nodes. After 30 s of load, the same operations were
faster than the dev server's. Every restarted or lightly used node has this problem.

Median of `time-operations` on new nodes, divided by the dev server's in the same run. One run each, on
8 cores, where `cluster up` turns the optimizing compiler off.

| Calls before compilation | Start | Signal | Update | Idle node |
| --- | --- | --- | --- | --- |
| 200, the JVM's default | 1.63 | 1.44 | 1.16 | 193 MiB |
| 20 | 1.27 | 1.11 | 1.10 | 197 MiB |
| 4, which is now the default | 1.13 | 1.15 | 0.99 | 200 MiB |

Those single runs overstated the gain for a start. Three later runs with a server's full options gave 1.32
to 1.49, against 1.51 to 1.93 without them. For a signal they gave 1.16 to 1.34, against 1.24 to 1.53.
[operations.md](operations.md) has the times.

The thresholds of the optimizing compiler are unchanged. A synthetic warm-up at start was not built: it would
delay readiness, or compete with catching up.

## Idle memory

With G1 and the optimizing compiler, the largest of nine idle nodes had 300, 321 and 339 MiB resident after
two, four and six minutes, which misses the target of 300 MB. With the JVM's defaults it had 297 MiB after two
minutes. `TrimNativeHeapInterval=30000` gave 284 MiB then. It is off, because trimming locks the allocator that
RocksDB uses, and its effect on latency was not measured.

## Huge pages: a wrong guess

Java code ran five times slower at 300 steps/s than at 10,000, which looked like TLB misses in a virtual
machine. Two clusters ran side by side at 1,000 steps/s: 1,285, 1,334 and 1,432 µs per step without
`UseTransparentHugePages`, and 1,386, 1,413 and 1,423 with it. A second pair gave 1,119 to 1,188 and
1,065 to 1,235.

Under `cold`, one run on one machine was about 9% cheaper with huge pages. They are [now on](#one-set-of-options).

## Recompilation

Under `cold`, the optimizing compiler took 17 to 34% of a node's CPU long after the start. It compiles a branch that was never
taken as a trap. Each rare event, such as an eviction, a refusal or a change of leader, then discarded a large inlined method,
just when the node was busiest.

`PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` compile all branches at once. `FreqInlineSize=100` and
`InlineSmallCode=1000` keep the methods small. With the four, compilation ends after about 50 s of load. What they cost a
node that has run for hours was not measured.

**The trap limits were a mistake** (removed in 6b40c1f3). A limit of zero also turns off intrinsics that need a trap, so compiled code
allocated each capturing lambda through a native call. In one site with different options on each node, the data loop took 41 to 43% of
a core with them and 37 to 39% without. Compilation still ends after about 50 s. The JVM's default inlining was no faster and compiled
twice as long. Halving the two inlining limits cost 14%.

The parallel collector without compact headers, a young generation of 12 MB, more allocation prefetching and huge pages for `malloc`
each changed a node's total by less than the noise.

`G1NewSizePercent=25` keeps the pause goal from shrinking the young generation, which would promote the objects of steps that
are still running. Its gain alone was not measured.

## One set of options

`bench --cores` had huge pages and a pre-touched heap, and `anabranch server` had neither. Both now read `bin/server.options`.

Different options on the three nodes of one site share all noise but that of their compactions. Under `cold`, in µs per step and node:

| Steps/s | G1 | G1 without huge pages | Serial, young generation of 512 MiB |
| --- | --- | --- | --- |
| 3,500 | 446 | 436 | 392 |
| 4,300 | 380 | 370 | 371 |
| 5,027, saturated | 341 | 340 | 339 |

Neither matters here. Huge pages gained 8 and 9% on two other guests, and cost an idle node 15 MB, so they are on. The parallel collector on all nodes took 1,007 µs
against 1,013 and 1,051, with pauses of 7 ms against 10. That does not pay for full collections that can outlast a lease.

## Options of release 0.4.0

d7d54788 under `cold`, in a closed loop, with two cores and a heap of 2 GiB per node. Each group is one site whose three nodes differ in one option each, measured over about 11 s.
The host took 32 to 47% of the CPU time, which inflates all figures, so compare only within a group. Compaction and the compiler vary by node, and are left out.

| Group | Option | Data loop; gRPC loop; background reads, µs per step | Pauses; their mean, ms |
| --- | --- | --- | --- |
| 1 | None | 254; 102; 118 | 5; 21 |
| 1 | `G1NewSizePercent=60` | 252; 107; 120 | 2; 21 |
| 1 | Parallel, young generation of 1,200 MiB | 246; 112; 121 | 2; 14 |
| 2 | None | 313; 139; 125 | 3; 31 |
| 2 | No compact headers | 302; 127; 146 | 4; 21 |
| 2 | ZGC | 324; 152; 126 | |
| 3 | None | 303; 128; 130 | 3; 17 |
| 3 | Serial, young generation of 1,200 MiB | 300; 126; 137 | 1; 22 |
| 3 | The JVM's default inlining | 342; 127; 135 | 3; 17 |

No option changes the sum by more than 6%, except the default inlining, whose compiler still took 536 µs per step against 74. The options are unchanged.
A larger young generation makes pauses rarer at the same length. It was not adopted, because its effect on the p99, on idle memory and on a nearly full heap was not measured.
Four cores per node, `MaxTenuringThreshold=1`, G1 without concurrent refinement and an AOT cache were not measured.
