# Load symptoms that were run again, without a fix

A developer (a model) ran each on four cores, which the load generator shared.

| Row | Run | Result |
| --- | --- | --- |
| H17 | `check --scenario stranded-storm --scale 0.1 --nodes 1`, heaps of 1 GiB | Passed twice. 131,000 stranded events reconciled in 78 s. Live p99 rose from 26 and 38 ms to 361 and 281 ms, and no step took over 1.2 s |
| U3 | The first of those runs, while a build and tests used the same cores | Single live steps at the re-injecting site took up to 59 s, at a p50 of 0.15 to 1.1 s. All completed. The cause is unknown |
| H8 | `cold` with 400 histories of 1,500 events, one node, a heap of 400 MiB, 384 MiB for the store, four minutes | Anonymous memory rose from 629 to 756 MiB, at the end by 14 MiB a minute. The JVM's own native memory was flat, and a trim of glibc's heap returned 46 MiB. Creation did not finish |
| U1 | `fanout` with `--driver autoscaling` | 47 to 60% of the workflow tasks replayed. All 393 results were right, and nothing hung |
| U5 | 1,024 concurrent workflows, with the Java SDK and not with Go | No call failed |

The growth in H8 lies outside the JVM, in RocksDB or the allocator. The original run's limit of 1,408 MiB was below the 1,500 MiB that
`docs/sizing.md` gives for its settings, so it does not show a leak. These runs do not exclude one either.

## Later runs

H8 has since [been explained](h8-malloc-arenas.md). These ran once each, on four cores, with local clusters.

| Row | Run | Result |
| --- | --- | --- |
| U5 | `examples/go/bench -concurrency 1024 -size 50`, one node | Reproduced after 18 s. The node had accepted 1,086 starts and refused 535 attempts as overload, while steps completed. The Go SDK retries a refusal until its deadline, and then reports only that. It is load shedding, not a hang |
| U2 | The same workers at three sites, multi-site durability and forwarding, at 30 and 150 steps/s | Not reproduced: all 494 results were right, at a p99 of 148 ms. Unlike the original run, it had no faults |
| U4, H9 | `check --scenario overload`, nine nodes, beside two other jobs on the same cores | Passed, with no failover or eviction. Throughput under overload was 77% of its peak, at least 58%. Steps took up to 50 s, and the load counted 11,134 repeated steps, which was not diagnosed. The step timeout is 30 s |
| H17 | `check --scenario stranded-storm --nodes 1`, heaps of 1 GiB, forks of up to 40,000 events | Passed. Reconciliation took 33 s. Live p99 rose from 74 and 298 ms to 232 and 446 ms |
| H9, U3 | `check --scenario slow-node`, nine nodes, beside another job on the same cores | **Failed:** the node with a slow CPU was not evicted. All promises held, and no healthy node was evicted. Step p99 was 5 s before any fault, and single steps took up to 128 s |
| H9 | The same without the other job, while builds at idle priority filled the cores | **Failed** at another point: the node with a slow network was evicted, and had not returned 180 s after the fault. Steps continued at a p99 of 114 ms during the fault. Not diagnosed. Where nodes share cores, an evicted one sees its peers as other processes, which can keep it evicted |

## The repeated steps of `overload`

They were no repetitions. On starved cores a start timed out, took effect, and was refused when the load generator repeated it. The generator then forgot the workflow, and
counted each of its steps as repeated. With separate counts, a run had 1,598 such steps and no step that ran twice. Since the generator repeats a call of unknown outcome
until it is accepted (`CallRetriesTest`), a second run had none of either. Both had nine nodes on four cores, beside the simulator, and passed. The check now fails if an attempt follows an acknowledged one.

## Thirty minutes of `cold`

Three sites of three nodes, with heaps of 400 MiB, 192 MiB for the store and the default disk cache, shared four cores with the load generator, builds and tests. `docs/sizing.md` allows such a node
about 1,300 MiB. Anonymous memory was sampled every 30 s, and lease expiries and evictions were searched in the logs. Each run was made once.

```sh
anabranch bench --dir cold --workload cold --driver protocol --size N --history-events 1500 --rate 100 --warm-up 30s --duration 60s --phases 30
```

| N; workflow cache | Disk cache hits | Peak memory of an active node; a standby, MiB | Step p99 of a minute: lowest, median, highest | Longest step | Results checked |
| --- | --- | --- | --- | --- | --- |
| 500; 8 MiB | 33 | 712; 359 | 0.2, 1.4, 3.4 s | 6 s | 1,099 |
| 400; 256 KiB | 241,583 | 701; 345 | 0.06, 1.8, 15 s | 30 s | 1,014 |

No result was wrong, no lease expired and no node was evicted, so H9 was not reproduced. It was first seen at 4,500 steps/s, and with stores of over 10 GiB, which these runs do not approach.
The latency followed the other jobs: it was under 90 ms once they had ended.

A third run had the second's settings, but heaps of 1 GiB, 96 MiB for the store and `--rate 300`, which is above what the four cores served. Another cluster shared them for the first 12 minutes.
Resident memory peaked at 1,329 MiB, of about 1,840 allowed. No lease expired, and all 1,297 results were right. **Healthy nodes were evicted three times:** one for its CPU, 2 s after its start, for 27 s,
and two for their network in the last minutes, for 17 and 21 s, at round trips of 33 ms beside 5 to 7 ms. So H9 remains. Throughput fell from 156 to 52 steps/s, a backlog of over 44,000 activities formed,
and steps took up to 23 minutes. The backlog drained 7 minutes after the load had ended. The load counted 103 repeated steps, which were not diagnosed.

## U1

It is not a hang. In 27 workflows of `fanout` with autoscaling pollers, 63 of 173 workflow tasks failed, at most 3 per workflow, and all because over 100 events arrived during the task.
That is the limit on buffered events (`WorkflowTaskTest.failsTheTaskWhenTheBufferIsFull`). Each failure delivers those events, and every workflow completed.
Temporal's server 1.31.0 has the same limit: at both servers, a task survived 100 signals, and the 101st failed it with `FORCE_CLOSE_COMMAND`.

## U2 under faults

`examples/go/bench -rate 60 -size 20` ran for 230 s, changed to repeat failed starts, with a worker at each of three sites. The namespace had multi-site durability and forwarding, at round trips of 40 to 150 ms.
The active site was killed, then paused, then isolated, for about 15 s each. Open workflows rose from 6 to at most 45, and were back within 25 s of each fault's end.
All 1,256 results were right, and no step ran twice. The longest step took 61 s, at a step timeout of 60 s. The workers did not fall behind. The original harness is not available.

## Tests

The simulator charges no time for computation, so load never saturates a simulated node. Each test gives one controller the measurements of such a load, and is expected to fail.

| Symptom | Test, or why there is none |
| --- | --- |
| A slow node on overcommitted cores is not evicted, or does not return | Two cases of `PeerComparisonTest` |
| Under load, a lease expires, a healthy node is evicted, or a growing site fails over | None. The runs above did not reproduce it, so a test would have to assume the cause. A simulated pause has the same effect, which is then correct |
| A repeated start waits for minutes | `AdmissionControllerTest.repeatedStartsAreAdmittedWithinAMinuteOfOverload` |
| Throughput under overload falls below 80% of its peak | None. It depends on the CPU time of refusals and compactions. `check --scenario overload` measures it |
| Live p99 rises during a reconciliation | `PacingBudgetTest.rateFallsWhileLiveP99LatencyIsTenTimesItsSteadyValue`. It shows that pacing ignores the tail, not what causes the tail |
| Go workers fell behind | None. It was seen once and has no known cause, and the simulator runs no Go SDK |

## Left as they are

| Row | Why |
| --- | --- |
| Calls at the size limits with a small heap | 16 clients grew workflows to 18 MB, and read and reset them, at one node. Heaps of 256 and 512 MiB were not exhausted in two minutes, after which I stopped the runs. [Later runs](h7-heap-size.md) exhausted 128 and 256 MiB |
| The store grows while much history expires | [Compaction causes that](r4-deleted-space.md), also without expiry |
