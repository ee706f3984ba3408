# Refusing load

## Problem

A site that accepts more workflows than it can run answers everything slowly, until task timeouts add retries to the load. Refusing task
results makes that worse, because their work has been done and would be repeated.

## Options

| Option | Result |
| --- | --- |
| A configured rate | Right only for one machine size and one workload. Kept as an optional limit per namespace |
| A limit on calls in progress | Bounds memory, and is always on. It must admit a burst of 10,000 signals, so it allows seconds of queueing |
| The size of the task backlog | A backlog also means too few workers, and then accepting starts is the purpose of a durable queue |
| The latency of task results | Measures the server alone. Used: starts are refused while most results of the last 500 ms took over 100 ms |

The rule uses the majority and not the mean, so that the partitions of one dead node do not stop all starts.

## Measured

Three nodes, each pinned to one core with a 512 MB heap, on a machine that other jobs kept busy. The free share of those cores changed
between runs, so each run is compared with its own CPU use. `bench --driver protocol --size 50`, open loop.

| Pollers per worker | Offered steps/s | Saved steps/s | Starts refused | Note |
| --- | --- | --- | --- | --- |
| 1,000 | 9,000 for 40 s | 5,300 to 6,800 in each 3 s, at 3.0 cores | up to 1,900/s, with retries | No task result was refused. Step latency p50 410 ms |
| 1,000 | 9,000 for 60 s | about 3,000, later under 1,000 | up to 1,600/s | Load average 160. The decline was not explained, and the run above did not repeat it |
| 128 | 6,300 for 50 s | 1,356 in one phase, 2,351 in the next | up to 740/s in the first, almost none in the second | The closed-loop peak was 2,114 |

No step was repeated, and no node ran out of memory. The ten-minute run and the time to recover were not measured.

## What does not work

With few pollers the workers limit the calls in progress, so a saturated server can still store each result in under 100 ms. It then keeps
accepting starts, and the excess becomes a backlog on disk. Throughput holds, but step latency was 3 s in the last row and stays high until
the backlog has drained. Refusing on backlog age would fix that and break the case of too few workers. A signal that combines backlog age with
the utilization of the data loops is the next thing to try.
