# Performance of earlier releases

This was docs/performance.md until the last measurements of 0.4.0. Its figures are from releases 0.1.0 to 0.3.0. "0.4.0" here means 6f1198a6, which packed histories by default.

A **step** is one activity with a 256-byte input and result: six history events. Step latency runs
from the return of one activity to the start of the next, in the worker. Load is open loop, and
`anabranch bench` checks every result. Every figure is measured, with three replicas, synced writes
and replication to two sites. [Local clusters](../docs/local-clusters.md) describes the workloads.

## Cold steps per core

In `cold`, a signal wakes a workflow that is not in memory, and half of the tasks replay its history of about 150 events.
The main number is the highest rate with a step latency p99 of 50 ms, divided by the active site's 6 cores.

Three sites of three nodes and the load generator share a 32-vCPU AMD EPYC guest and its disk. Small caches stand in for a large
population. Each cell has three runs, which alternated between the releases under the same load generator and JVM options.
The host took 1.5 to 12% of the active site's CPU time, mostly more under 0.4.0, so **all runs were disturbed**.

```sh
anabranch bench --cores 6 --dir sites --population pop --workload cold --size 15000 \
    --driver protocol --pollers 256 --rate 0,3600 --concurrency 512 --duration 10s --warm-up 15s \
    --set resources.store-memory=192MiB --set resources.workflow-cache-size=8MiB
# 0.3.0: --rate 0,2700 --release DIR --set resources.standby-warm-up=false --set resources.startup-warm-up=false
```

| Measure | 0.4.0 | 0.3.0 | Target |
| --- | --- | --- | --- |
| Steps/s per core | 400; 380; 443 | 332; 316; 407 | 830: **missed** |
| Closed loop with 512 operations, steps/s | 3,874; 3,974; 4,301 | 4,134; 4,886; 4,867 | |
| Its active-site CPU per step, µs | 1,231; 1,115; 1,113 | 1,127; 1,028; 1,047 | 550: **missed** |
| Its CPU per step at one standby site, µs | 649; 604; 607 | 504; 445; 469 | 200: **missed** |
| Its KB written per step and replica, by the kernel's count | 11.2; 11.0; 10.2 | 9.5; 9.3; 9.5 | 14 |
| Its step latency p99, ms | 863; 901; 733 | 305; 251; 255 | |
| Its replication lag p99, ms | 817; 919; 684 | 240; 263; 232 | 250: **missed** |

The main number's ranges overlap, so its gain is not established. In the closed loop, 0.4.0 is **slower** than 0.3.0 in every pair. No result was wrong, and no step repeated.
Phases of 10 s on 15,000 workflows leave out most of the cost of compacting a large store.

## Warm steps

Release 0.1.0 on the same machine, as the median and range of three runs.

```sh
anabranch cluster up --dir sites --wan-delay 40ms..150ms \
    --jvm-option=-Xmx2g --set resources.store-memory=512MiB
anabranch bench --dir sites --driver protocol --pollers 1024 \
    --rate 5000,10000,10000 --warm-up 2s --duration 38s                  # the last phase
```

| `warm`, 10,000 steps/s | Result | Target |
| --- | --- | --- |
| Active-site CPU per step | 497 µs (479–533) | 500 µs: met at the median only |
| Standby-site CPU per step | 145 µs (143–165) | 300 µs |
| Step latency p99 | 34 ms (33–41) | 25 ms: **missed** |
| Replication lag p99 | 223 ms (222–226) | 250 ms |
| Disk per event, beyond payloads | 41–48 bytes; 55–58 on `cold` | 60 bytes |

These stores hold about 1 GB per node. At 20 GB, compaction adds about 80 µs (extrapolated), which misses
the target. A step costs more at low load, where commits are not batched.

These figures come from 8-core guests:

| Measure | Result | Target | Command |
| --- | --- | --- | --- |
| Unloaded step latency p50 | 4.0–4.8 ms on one guest, 6.8–7.6 ms on another | 4 ms: **missed** | `anabranch bench --rate 100` |
| Idle node | 1.9–3.3% of a core, 300–339 MiB | 1%, 300 MB: **missed** | `anabranch cluster up` |
| 10,000 signals to one workflow | 1.4–1.6 s; its partition's p99 rises from 11–18 to 16–35 ms | 2 s, no slowdown: **missed** | `anabranch bench --workload burst --driver protocol --rate 300` |

## SDK workers, beside Temporal on PostgreSQL

Each server has the same three cores of an 8-core AMD EPYC guest, and three workers have four others. Anabranch's three active
nodes are counted, and its two standby nodes share the last core. Temporal 1.31 has eager activities on, and its CPU time includes
one unreplicated PostgreSQL 15. The figures are medians of three alternating closed-loop runs; [the journal](sdk-workers.md) has each.

```sh
anabranch bench --address A,B,C --server-pid PIDS --pollers 0 --size 88 --concurrency 256   # --driver autoscaling
go -C examples/go run ./bench -address A,B,C -server-pid PIDS -size 88 -concurrency 256     # -autoscaling
```

| Workers | Steps/s: Anabranch; Temporal | Server µs per step | CPU ratio, and its range |
| --- | --- | --- | --- |
| Java, default options | 3,001; 209 | 655; 13,443 | 18 (17–21) |
| Java, poller autoscaling | 3,470; 210 | 625; 12,849 | 21 (19–23) |
| Go, default options | 2,680; 174 | 999; 16,449 | 16 (10–19) |
| Go, poller autoscaling | 2,621; 207 | 894; 13,886 | 17 (12–20) |
| Java, poller autoscaling, `cold` with 1,500 workflows | 1,482; 100 | 1,642; 27,517 | 15 (13–19) |

The targets of 500 µs and a ratio of 40 are **missed**. Java workers saturate their cores before Anabranch does. Under `cold`, the
standbys' one core fell 9 to 82 s behind.

At 100 steps/s with default options, commits are not batched, and the CPU ratio is 3 to 4. Step latency p50 and p99 are then 8.6 and 13 ms
with Java, against Temporal's 30 and 61 ms. With Go they are 7.5 and 13 ms, against 38 and 72 ms.

## Separate machines

These are single runs of release 0.1.0 on AMD EPYC guests of 4 cores. Their speed varies by up to 2x, and some lose half of
their CPU time to other guests. Their network runs in user space on about one of those cores, and adds 3 ms per
round trip, which is about 18 ms of each step. Sites are 40, 95 and 150 ms apart, with 1% loss each way.
Packets have up to 60,000 bytes. The command is `anabranch bench --address ... --driver protocol`, on several
machines, and a range is over those load generators.

### 30 million open workflows on 3 x 30 nodes

Each has five events (`--open-workflows`). Each site has 40,000 workers with a connection each (`--workers`).
The load is 10,000 steps/s and 200 starts/s (`--size 88`).

| Measure | Result | Target |
| --- | --- | --- |
| Step latency p50, p99 on 12 task queues; median generator | 13–16 ms, 38–63 ms | p99 of 25 ms: **missed** |
| The same on one task queue (`--shared-queue`) | 21–24 ms, 48–87 ms | |
| Start to first step on a queue with one worker, p50, p99 | 39–46 ms, 86–224 ms | |
| Replication lag p99: of a segment; of the slowest partition | 0.46–0.60 s; 0.7–1.05 s | 1 s |
| The slowest partition's with 1,500-byte packets, on 3 x 3 nodes at 1,000 steps/s | 0.8–1.0 s with BBR, 0.6–1.07 s with CUBIC | 1 s: exceeded in one phase of six |
| All 120,000 workers lose their connections at once | Reconnected in 2–4 s. No lease fell below 4.3 of 5 s. | |
| CPU of a standby node with 1,333 idle workers, replication included | 0.2 cores | |
| A node is killed, and returns after 60 s | p99 unchanged. The longest step took 0.9 s, except for a few that waited for a timeout. | 3 s |
| Graceful failover | 0.3–0.7 s; the longest step 1.0–3.4 s | 2 s: **missed** by some steps |
| The active site is killed | First step elsewhere after 6.5 s | 10 s |
| A site returns with 18 s of lag and 704,000 stranded events | Reconciled in 11 s; p99 rose from 76 to 97 ms | 60 s, 2x |

### Throughput

`--size 100`, without the open workflows and idle workers at 3 and 10 nodes.

| Nodes per site | Lowest rate tried, and its p99 | Highest rate held, and its p99 | That rate per node |
| --- | --- | --- | --- |
| 3 | 3,000 steps/s, 50–51 ms | 13,200 steps/s, 278–302 ms | 4,400 |
| 10 | 5,900 steps/s, 52–59 ms | 41,500 steps/s, 260–313 ms | 4,150 |
| 30 | 20,500 steps/s, 49–78 ms | 104,800 steps/s, 287–799 ms | 3,490 |

At 10 and 30 nodes no higher rate was tried. The target of 100,000 steps/s with a p99 of 50 ms is **missed**.

### Cold state

One run of a development build after 0.1.0, without compaction pacing or direct I/O for the disk cache. The active site has three nodes
of 4 cores, 3 ms apart, and each standby has one node. A cgroup limits each active node and its page cache to 1.25 to 1.4 GiB, with a heap of 400 MiB
and a `store-memory` of 384 MiB. Its data directory holds 13 to 19 GiB. Two load generators each run:

```sh
anabranch bench --address A,B,C --workload cold --driver protocol --pollers 192 --population pop \
    --size 200000 --rate 2500 --warm-up 120s --duration 60s --phases 30
```

The figures are from the last 21 minutes, with two compaction threads. With one thread, writes stalled in the second minute.

| Measure | Result | Target |
| --- | --- | --- |
| Steps/s in each minute, of 5,000 offered | 4,727–5,006 | 10,000 for 30 minutes: **missed** |
| Step p50; p99 in each minute, including 18 ms of round trips | 42–110 ms; 163–901 ms, and 3.7 s when a generator restarted | A flat p99 of 50 ms: **missed** |
| Replication lag p99 | 260–345 ms | Flat |
| Memory of the largest node, without page cache | From 1,161 to 1,223 MiB | Flat: grew by 5% |
| Active-site CPU; disk bytes read; written, per step | 1,716 µs; 56 KB; 57 KB | |
| Disk reads per step with 40,000; 400,000 workflows | 0.84, with less memory; 1.21 | No growth: **missed** |
| Throughput at 15,000 steps/s offered for 90 s | 78% of the peak of 5,555 | 80%: **missed** |
| Histories of about 1,400 events | Memory grew by 165 MiB to the limit, and a node was evicted as slow | Flat memory: **missed** |

No result was wrong. [The journal](large-store.md) has each minute and the failed configurations.

## Costs for sizing

These summarize the runs of release 0.1.0. [Sizing](../docs/sizing.md) applies them.

| Cost | Measured |
| --- | --- |
| CPU per step at the active site, all replicas, when steps run back to back | 0.5 ms |
| The same when a signal wakes the workflow, and half of its tasks miss the worker's cache | 2.1 to 2.7 ms |
| CPU per step at a standby | 0.15 ms, and 0.7 to 1.0 ms for those woken steps |
| Disk per step and replica | 0.75 KB, and 1 KB for a woken step with its signal |
| Disk per replica of a waiting workflow with five events | 0.8 KB |
| Traffic per step to each other site, compressed | 0.9 KB |
| Heap per node with 13,300 workers attached | 242 MB |

## Failover

Release 0.1.0 on three sites of three processes, with a round trip of 150 ms and 24 signalling clients, on a shared 32-vCPU AMD EPYC
guest. [The journal](lease.md) has each run.

| Event | Pause in acknowledged writes |
| --- | --- |
| `namespace failover` | 0.5 to 1.0 s |
| `cluster kill` of the active site | 7.2 to 8.0 s |

### At peak load

`anabranch check --scenario failover-at-peak --rate 1050 --pollers 192`, on the machines of [Overload](#overload), with the
workers near both sites. That is 70% of their highest `cold` rate. Each row is one run.

| [Standby warm-up](../docs/failover-settings.md#warm-standbys) | p99 before the kill | From the takeover at 7 to 8 s until 20 s | 20 to 30 s after the kill | 40 to 50 s |
| --- | --- | --- | --- | --- |
| On | 70 ms | 1,372 steps/s | The full rate, p99 195 ms | p99 95 ms |
| Off | 113 ms | 435 steps/s | The full rate, p99 759 ms | p99 99 ms |

The target of twice the steady p99 after 20 s is **missed**.

## A large rollback

`anabranch check --scenario stranded-storm --scale 1` strands 1.2 million events and forks 203,000
workflows, and measures their reconciliation under live traffic. The old and the new site each had three AMD EPYC
guests with 6 vCPUs and a heap of 4 GiB. The third site shared one guest with 8 vCPUs, and the checker had another. One run:

| Measure | Result | Target |
| --- | --- | --- |
| Reconciliation | 53 s | 60 s |
| Live step p99 at the old site: steady; during reconciliation | 30; 62 ms | Twice the steady value: **missed** |
| The same at the new site | 26; 53 ms | Twice the steady value: **missed** |
| The longest write during a graceful failover afterwards | 0.45 s | 2 s |
| The first saved step elsewhere after the active site is killed | 6.5 s | 10 s |

A round trip inside a site took about 3 ms. Less six of them, the p99 rose about fourfold. With
`reconciliation.pacing: false`, release 0.1.0 took 40 s instead of 78 to 89 s on one 32-vCPU machine, at a p99 of up to 541 ms.
[The journal](paced-rebuilds.md) has the profile, and three runs with other pacing margins, which took 49 to 78 s.

## Overload

One run of [`anabranch check --scenario overload --duration 10m --pollers 256`](../docs/internals/testing.md#overload), on two sites of three AMD EPYC guests
with 3 cores and a heap of 1 GiB, and a third site of one. Their speed varies, and their network runs in user space.
No failover occurred. The lowest intervals coincided with the eviction of a [slow node](../docs/slow-nodes.md) for 33 s.

| Measure | Result | Target |
| --- | --- | --- |
| Saturation throughput; highest 10 s | 7,101; 7,222 steps/s | |
| Throughput at three times the saturation load, for 10 minutes: mean; lowest 10 s | 87%; 43% of the highest | 80%: **missed** in 5 of 60 intervals |
| Latency is normal again after | 11 s | 10 s: **missed** |
| Step p99 at 30% load: before the overload; 16 to 26 s after it | 41; 123 ms | |
| Beside 10,000 signals to one workflow; a backlogged task queue; a client that stops reading | 66; 53; 51 ms | No slowdown: **missed** |
| `cold` at twice the saturation load, in another run: first 40 s; next 40 s | 3,998 to 4,497; 2,112 to 2,489 steps/s | 80% for 2 minutes: **missed** |

The [scenarios](../docs/internals/testing.md#overload) below ran once each with `--nodes 1`. All sites and the checker shared two cores of a busy AMD EPYC guest, and four for `thin-link`.

| `anabranch check --scenario` | Result | Target |
| --- | --- | --- |
| `backlog --scale 0.2` | None of 17,186 signals failed. Their p99 rose from 64 to 266 ms | No failure: met. Twice the p99: **missed** |
| `starvation --rate 300 --duration 150s --set resources.workflow-cache-size=2MiB` | 250 steps/s in the first 10 s after the busy threads, and 322 in the next 20 s | The full rate within 10 s: met |
| `thin-link --rate 1500 --duration 60s` | Longest lag 6.1 s, with a limit of 5 s | 7 s: met |

## Node faults and catch-up

Each node has its own 2-core AMD EPYC guest, and each standby site has one node. Clients connect through the example HAProxy
configuration. Three nodes hold a p99 of 50 ms, less six round trips, up to about 600 steps/s, and ran at 420. Ten nodes held it at no
rate, and ran at 1,400. The steady p99 of a second is 60 to 110 ms. Each figure is one run unless stated, and no result was wrong.
[The journal](slow-nodes.md#separate-machines) has the builds, and the seconds of each fault.

```sh
anabranch bench --address BALANCER,... --workload cold --driver protocol --pollers 256 --rate 420 --timeline seconds.csv
```

### A slow node

Each cell is the time until p99 is within twice its steady value, and the longest step. The target for both is 5 s.

| Fault | 3 nodes | 10 nodes |
| --- | --- | --- |
| Packets 100 ms late | 5 s, 1.0 s | 5 s, 1.2 s |
| Syncs take 200 to 400 ms | No effect | **6 s**, 0.5 s |
| Four busy loops on its two cores | 5 s, 1.3 s | **7 s**, 1.2 s |
| The process runs for 20 ms in 120 | 5 s, 0.9 s in three runs; **11 s**, 2.9 s in one | **7 s**, 2.6 s |
| Sixteen busy loops | **9 s, 6.9 s** | **6 s**, 4.8 s |

The eviction came after 2.4 to 4 s. A node that lacks CPU then needs seconds for the calls that it has accepted.

### A failed or restarted node

Ten nodes at 2,000 steps/s, with a steady p99 of 200 ms. No call failed. The target is a pause of 3 s.

| Fault | Longest signal or start | Highest step p99 of a second | Longest step |
| --- | --- | --- | --- |
| Kill | 1.0 s | 1.0 s | 1.2 s |
| Pause of 10 s | 2.7 s | 2.3 s | 3.1 s |
| Loss of all its packets for 10 s | 2.3 s | 2.2 s | 2.6 s |

The table omits the tasks that were in transit through the node. After the pause and the loss, some of those waited for their
timeouts of 10 or 30 s.

A rolling restart of three nodes at 420 steps/s, with Python and Java SDK clients beside it, failed no call. The longest step
took 1.5 s, against a target of 2 s. Each node needed 100 s, most of it to warm up.

### Catch-up and idle namespaces

| Measure | Result | Step p99 meanwhile |
| --- | --- | --- |
| One of ten nodes returns after 60 s at 2,000 steps/s | Caught up from the log 16 s after its start | Up to 300 ms in single seconds |
| An empty node receives 984 MB | 17 s, or 86% of a `resources.transfer-rate` of 64 MiB/s | 100 to 255 ms |
| A site returns after 70 s | Caught up 16 s after it was ready | Unchanged |
| An empty site receives 5.1 and 6.6 million transitions | 97 and about 150 s | About doubled, and up to 0.5 and 1.4 s: **missed** |
| CPU per node with 3,000 idle replicated namespaces | 2.1 to 4.1% of a core, as with one; up to 11% in the first two minutes | |

A site's catch-up is limited by its CPU, so the target of 70% of the link is **missed**. On three shared cores, a site that had missed
57,000 of 304,000 transitions beyond the log limit received only those, in 6 s.

## Multi-site steps

Three sites of one node, the link emulator and the load generator shared an 8-core guest. The
nearest standby was 40 ms away, with 1% packet loss. Unmarked and marked runs alternated three times.

```sh
anabranch cluster up --dir sites --nodes 1 --wan-delay 40ms..150ms --wan-loss 1%
anabranch namespace update default --multi-site-activity-types Step
anabranch bench --dir sites --driver protocol --rate 100 --duration 20s
```

| Steps | p50, ms | p99, ms |
| --- | --- | --- |
| Unmarked | 5 to 6 | 12 to 15 |
| Multi-site | 47 to 49 | 55 to 57 |

A multi-site step adds 41 to 45 ms at p99, against a target of two round trips plus 20 ms. The acknowledgement of its
result takes another round trip, during which the workflow continues.

Beside 400 multi-site steps/s, the main number is 305 (225–337), against 355 (261–373) beside as many unmarked ones. The difference is
within the noise, and above the target of 5%.

## Single operations

`anabranch time-operations` uses the Java SDK. Three active nodes, two standby nodes and Temporal's in-memory dev server share
an 8-core guest. Each cell has milliseconds for Anabranch and then the dev server: the median of three runs, or with * the mean of two.
Bold is slower than the dev server, which **misses** the target.

| Operation | Newly started nodes | After two minutes of load |
| --- | --- | --- |
| Start | **10.9**; 9.6 | 6.2; 7.4 |
| Signal | **6.4**; 5.7 | 3.7; 5.1 |
| Update | 17.6; 18.0 * | 13.3; 16.4 |
| Reset | **8.8**; 8.1 * | **8.2**; 7.9 |
| Query | 9.3; 9.5 * | 7.6; 10.6 |
| Describe | 3.7; 5.4 * | 2.9; 5.0 |
| List | 4.5; 5.5 * | 4.2; 5.2 |
| Start with 2 MB | **106**; 96 | **115**; 91 |
| Signal with 2 MB | **97**; 91 | **94**; 89 |
| Update with 2 MB | 220; 230 * | |
| Read 40,000 events | 322; 804 * | |
| Reset after 40,000 markers | 181; 258 * | |

## Batch operations

A batch by query over 10,000 open workflows, started with the Python SDK. The cluster is `anabranch cluster up --nodes 1 --partitions 12 --wan-delay 40ms`,
on three cores. Each cell has the range of three runs.

| Operation | Requested runs per second | Seconds |
| --- | --- | --- |
| Signal | 200, the default | 50.9 to 51.0 |
| Signal | 10,000 | 5.1 |
| Terminate | 10,000 | 7.1 to 7.4 |
| Delete | 10,000 | 7.2 to 10.6 |

## Task queues

Three nodes with 12 partitions and a Python SDK worker, on three shared cores. [The journal](fair-queues.md#measured) has the method.

| Case | Result |
| --- | --- |
| The first task of a new fairness key, behind 1,000,000 tasks of another | Runs after 128 to 228 ms |
| 10,000 keys with Zipf traffic | Over 99.8% of the keys get their share within 10% or one task |
| Node CPU per backlog task | 1.18 ms without keys, and 1.38 ms with 100 keys |

## List queries

One million open workflows in 16 partitions, on three sites of one node, 40 ms apart. The active node has six cores of an idle 32-vCPU AMD EPYC
guest. The client sends 200 signals per second meanwhile, and checks every answer. Each range covers three runs, after one pass to warm up.

```sh
anabranch cluster up --dir sites --nodes 1 --partitions 16 --wan-delay 40ms --set resources.store-memory=1GiB \
    --jvm-option=-Xmx4g --jvm-option=-XX:ActiveProcessorCount=6
anabranch time-queries --workflows 1000000 --duration 2s
```

| Call | Median in ms | p99 of the signals in ms |
| --- | --- | --- |
| None | | 13 to 15 |
| Count by type and `Running`, 800,000 matches | 3 to 8 | 7 to 11 |
| Count by type and keyword, from 325,000 index entries | 172 to 335 | 9 to 11 |
| Count of an integer range with the 20,000 oldest runs | 17 to 26 | 9 to 12 |
| First page of 100 runs of that range | 20 to 23 | 7 to 9 |
| First page without a filter | 4 to 5 | 9 to 10 |
| Lookup by workflow ID | 2 | 8 to 94 |
| The same beside eight full scans; the longest took 332 ms | 3 to 4 | 6 to 9 |
| Start of a batch by type and range | 65 to 66 | 11 to 20 |
| Its 32,000 signals, at a rate limit of 10,000 per second | 6,020 to 6,390 | 27 to 32 |

The batch's figures are for 100 concurrent loads of targets. This release allows 25, which lowers the p99 and can lower the rate.

## TLS

With client TLS, mutual TLS and an API key, a step costs about 125 µs more server CPU than in plaintext, or 6%. That is the
difference of the medians of three alternating runs each, and it is within their noise: 1,544 to 2,200 µs in plaintext, and
1,908 to 2,125 µs with TLS. The runs used release 0.1.0 and one site of three nodes on an overloaded, shared 32-vCPU AMD EPYC guest:

```sh
anabranch bench --address A,B,C --server-pid PIDS --driver protocol --rate 2000 --size 50 --warm-up 45s --duration 15s
```

## The engine alone

One step of a 200-step workflow, with a 256-byte input and result, on release 0.1.0 and one core of a shared AMD EPYC guest. See
[the journal](engine-records.md) for the method.

| Measure | Value |
| --- | --- |
| Deciding and serializing both transitions of a step | 9 to 12 µs |
| Folding them | 1 µs |
| Transition bytes per event beyond payloads | 140 raw; 34 in 16 KiB blocks with zstd |
| State between steps | 520 bytes |

A [simulator](../docs/internals/simulator.md) seed of that release takes about 0.7 s of CPU on such a guest.

## Separate machines, before release 0.4.0

One run of commit f8a3a581, which lacks that release's last changes to the request path and the store. Three sites have 30 nodes each, on AMD EPYC guests of 4 cores, or 3 at the third site.
They are 40, 95 and 150 ms apart, with 1% loss each way and packets of up to 60,000 bytes. Twelve load generators of 8 cores are near all sites.

- **The run was disturbed.** Other guests took 10% of the active site's CPU time, and up to 60% of single nodes, so three to six nodes were [evicted](../docs/slow-nodes.md) at any time. Processor speeds differ by a factor of two.
- The guests' network runs in user space, on about one core of each. A round trip inside a site took 3.1 ms.
- Of 30.2 million open workflows, **2 million have 150 events on average and get all signals**. The others have five events.
- Each site has 40,000 workers with a connection each, and 512 partitions. A node has a store of 6.5 GiB, and 3 GiB of memory including its page cache, with `-Xmx1280m`,
  a `store-memory` of 384 MiB and a `workflow-cache-size` of 32 MiB. The disk cache was empty at first.

The load is `cold`, from `ScaleLoad` of commit 548eaa0f, which follows the active site. [The journal](scale.md#cold-state-at-full-scale) has the procedure.

| 10,000 steps/s and 334 starts/s for 15 minutes | Result | Target |
| --- | --- | --- |
| Steps/s | 10,001. Of 9 million calls, 467 were refused | 10,000: met |
| Step latency p50; p99 | 37; 285 ms, or 266 less six round trips. The p99 of a minute was 156 to 585 ms | 50 ms: **missed** |
| Replication lag p99 to the nearer site; the farther one | 0.54; 0.82 s | 1 s: met |
| Workflow loads per step; tasks that miss the worker's cache | 0.86; 50% | |
| CPU per step at the active site; at a standby | 3.7; 1.8 to 2.0 ms | |
| KB written per step and replica | 21 | 14: **missed** |

A later run with 1 million long histories had a p50 of 31 ms and a p99 of 177, and reached 29,200 steps/s. [The journal](where-the-time-goes.md) divides its time by phase and by machine.

### Faults at that load

| Fault | Result | Target |
| --- | --- | --- |
| A node is killed | No call failed, and the longest took 0.7 s. The longest step took 1.1 s, except for four that waited for a timeout of 10 or 30 s | 3 s: met, at 40% of the highest rate |
| Replication is held for 20 s, and the active site is killed | The first step was saved elsewhere after 7.5 s. Until 20 s after the kill, 45,000 signals were refused | 10 s: met |
| From 20 to 60 s after that kill | 9,776 steps/s, with a p99 of 519 ms, and 806 in the worst 10 s. The other 2% of the signals waited for [stranded starts](../docs/control-operations.md#unknown-workflows) | The full rate at twice the p99: **narrowly missed** |
| The site is started again, with 2.05 million stranded events | Reconciled 55 to 65 s after the start of its processes | 60 s: borderline |
| Step latency meanwhile | p50 224 ms. The p99 was 1.2 s at first, and then 10 to 20 s, without signals that were retried. 3% of the calls were refused | Twice the p99: **missed** |

`anabranch check --scenario external` passed in a second namespace during these faults. All 2.56 million signalled workflows were completed, with right results.
75,663 steps ran twice, and `anabranch rollback steps` listed each of them, in 4 minutes under load.

### Highest rate

Each rate ran for about a minute; on 30 nodes, at the second site after the failover. Three nodes had a tenth of the workflows and workers, and 51 partitions.

| Nodes per site | Steps/s | p50; p99, ms | Refused | Active-site CPU per step, ms |
| --- | --- | --- | --- | --- |
| 30 | 15,000 | 53; 224 | None | 2.9 |
| 30 | 20,000 | 93; 540 | 0.06% | 2.4 |
| 30 | 24,600 of 25,000 | 169; 985 | 1.6% | 2.1 |
| 3 | 1,000 | 17 to 25; 49 to 207 | None | 3.8 |
| 3 | 4,000 | 47; 176 | None | 1.5 |
| 3 | 5,000 | 89; 479 | 0.3% | 1.35 |

No higher rate was tried. The goal of 45,000 steps/s is **missed**. Per core, 30 nodes reach half of the rate of three, against a target of 70%: **missed**.
The limit is the CPU of the slowest machines. At 25,000 steps/s, the mean node used 1.7 cores, its network and kernel 1.1, and other guests 0.4.
