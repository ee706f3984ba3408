# The recorded limits of overload and restarts

A developer, a model, went through these rows. Each run was made once, unless a count is given. "Idle" is an otherwise idle 32-vCPU guest, and "busy" is four cores of a machine at a load average of 50 to 80.

| Row | State |
| --- | --- |
| J48, the lag exceeds its limit | **Fixed** for an unbounded lag, by ef6a37e1 and c908e2c9. **Open** for an excess of seconds: [its file](j48-standbys-lag-in-different-partitions.md), `ManyPartitionsLagLimitTest` |
| K51, J46, throughput under overload | **Open.** [The runs](../overload.md#what-the-falls-are). No test, because it depends on CPU time: `check --scenario overload` measures it |
| K49, J26, gaps and failovers without CPU | **Not reproduced.** `resize`, idle: no failover, and gaps of at most 1.8 s. `starvation --rate 100`, busy: passed, at 98 steps/s while starved. A graceful failover on two cores was not tried |
| K52, J50, a write of 7.8 s after a kill | **Not reproduced.** `node-faults --fault kill,pause --load 20`: 0.3 s with seed 1, idle, and 1.1 s with seed 2 on four cores. Both killed a node that was under 20 s old |
| J52, failed control operations | **Not reproduced.** `failover --seed 1 --outage 30s`, busy: 0 of 434 failed. Links of 1 Mbit/s were not tried |
| K53, J53, one workload slows others | **Open**, without a test. Beside a backlog, signal p99 rose from 8.5 to 18.4 ms, busy. On two idle cores per node, a step p99 of 6 ms became 8, 11 and 20 ms beside the three interferences, and 10,000 signals took 1.7 and 2.0 s |
| J62, seconds of signal latency beside a backlog | **Not reproduced** in that run of `backlog --nodes 1 --scale 0.1 --load 5` |
| J63, a decline under overload | **Not reproduced.** Ten minutes at three times the saturation load ended at 9,956 steps/s, and began at 8,958 |
| J51, evictions of healthy nodes | **Open**, without a test. Two of four finished overload runs with one core per node evicted one for its CPU, on a disturbed host. `resize`, idle, evicted none |
| J27, compaction debt | **Not tried** at 10 GiB. [Level 0 now stays lower](level-0-refuses-calls-at-saturation.md) |
| K50, J41, evictions keep the wrong nodes out | **Fixed** earlier by 5c88f075, and not run again |
| J55, `rollback steps` is slow | **Fixed** earlier ([its file](record-8-rollback-list-rereads-histories.md)), and not run again |
| J28, J30, J45, J49, J54, J56, J57, J65, J70, J75 | **Open, and not tried.** They have no test. J49 still restarts a copy with its receiver, and J57 is documented |

## `node-faults --fault kill,pause --load 20 --seed 2` does not finish

**Fixed** later: [its file](ready-before-the-exclusion-ends.md).
