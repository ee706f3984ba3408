# The tail of cold steps

## Problem

The p99 of `cold` exceeds 50 ms at about half of the saturation throughput. These measurements look for the causes.

## A closed loop that was not closed

`cold --saturate` did not exit in 79ede374. The suspect was a spin in the choice of a workflow. By the code, the spin was an effect: an operation
ended when its signal was acknowledged, so nothing bounded the backlog of steps. Since 2defe2c0 an operation waits for its step. Closed-loop
figures of `cold` and `signals` before and after that commit are not comparable. `--saturate` has since run to its end, and `--progress-timeout` ended a run against a paused node.

## Variants

2defe2c0 on an otherwise idle 32-vCPU AMD EPYC guest. **One run each**, so differences below about 12% are not established.

```sh
anabranch bench --cores 6 --dir sites --population pop --workload cold --size 8000 --driver protocol --pollers 256 \
    --rate 2500,3200,3900,0 --concurrency 384 --duration 9s --warm-up 22s \
    --set resources.store-memory=192MiB --set resources.workflow-cache-size=8MiB
```

| Variant | p99 at 2,500; 3,200; 3,900 steps/s, ms | Closed loop, steps/s | Active µs | Standby µs | Wait for the host, s |
| --- | --- | --- | --- | --- | --- |
| Default | 53; 64; 84 | 4,445 | 1,139 | 453 | 192 |
| Default; an attempt to lower thread priorities had no effect, because of a script error | 51; 62; 90 | 5,022 | 1,019 | 397 | 1.6 |
| Data in memory | 28; 41; 57 | 5,308 | 940 | 394 | 1.5 |
| Parallel collector, young generation of 512 MiB | 50; 58; 59 | 5,446 | 957 | 386 | 1.5 |
| Log segments of 256 MiB and 768 MiB of store memory | 36; 45; 87 | 5,675 | 881 | 311 | 1.3 |
| ZGC | 49; 74; 105 | 4,989 | 1,036 | 414 | 1.1 |

- At 2,500 steps/s, most seconds have a p99 of 30 to 45 ms, and one in about four has 60 to 100. Those peaks nearly vanish in memory and with larger
  segments and memtables, which points at flushes, compactions or new segments on the disk that nine nodes share.
- The larger memtables probably postponed all compaction beyond the run, so that row overstates their gain.
- G1 paused for 5 to 18 ms every 1 to 2 s. ZGC did not lower the p99, so pauses are not the main cause.
- The load generator costs 1,600 µs per step, 400 of them on the network threads of its three connections. That caps it near 7,500 steps/s
  (computed), and its queues count as the server's latency well before that.

## The tail is the body

The guess above, that flushes and compactions cause the tail, was wrong. An instrumented e533c535 logged each safepoint, flush and log sync above 5 ms at the
active site, and the end and latency of each step. A step is **quiet** if it ended neither during such an event nor within 60 ms after it.
The command is the one above with `--rate 2500,3500,4300,0 --duration 10s --warm-up 16s`. One run per row.

| Variant | p50/p99/quiet p99 at 2,500, ms | At 3,500 | At 4,300 | Closed loop, steps/s | Active µs | KB per replica at 3,500 | Wait for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Default | 15/54/40 | 22/79/61 | overloaded | 4,955 | 1,013 | 9.9 | 101 |
| Default | 17/53/44 | 21/81/76 | 30/93/91 | 4,951 | 1,051 | 9.3 | 6.5 |
| Parallel collector | 14/40/36 | 20/56/51 | 28/100/81 | 5,176 | 1,007 | 9.5 | 6.0 |
| One node without huge pages, one with the serial collector | 14/47/36 | 19/53/51 | 30/104/102 | 5,027 | 1,022 | 9.6 | 2.1 |
| A flush per 256 MiB of log | 15/44/37 | 19/54/52 | 33/141/127 | 4,713 | 1,083 | 8.0 | 24 |
| That with 768 MiB of store memory | 14/41/35 | 18/59/54 | 28/127/103 | 5,001 | 1,053 | 8.5 | 4.2 |

- **The quiet p99 is still 2.5 times the p50.** Without any stall, the limit of 50 ms would be met only while the p50 is under 20 ms. The p50 is 14 ms with a third of the
  cores idle, because a step waits for a dozen loop cycles and for a core in between.
- **Threads wait for a core.** At 4,300 steps/s, the log's thread was runnable and waiting for 27% of the time, and each loop for 20% (`schedstat`).
- **Slow syncs** came 3 to 26 times a second. At 2,500 steps/s they covered 17 to 27% of the time, and 54 to 84% of the slowest hundredth of the steps. They add 4 to 14 ms to the p99.
- **Flushes** covered 1 to 16% of the time, and more than twice their share of the slowest steps in only 5 of 22 phases. Staggering them was therefore not built.
  Rarer flushes save about a tenth of the bytes, and no CPU.
- **Pauses** of 10 ms covered 7 to 20% of the time, and 1 to 36% of the slowest steps.

## The block cache

`new LRUCache(bytes)` has no priority pool, so the priority of index and filter blocks had no effect. Read calls per random lookup, in 3 million rows of 264 bytes:

| Pool | 32 MiB of store memory | 48 MiB | 64 MiB |
| --- | --- | --- | --- |
| None | 1.92 | 1.52 | 1.25 |
| 0.5 | 1.65 | 1.22 | 1.02 |
| 0.8, which is now the default | 1.40 | 1.00 | 0.98 |

Data blocks use whatever the pool leaves free. The limit of open files rose from 4,096 to 16,384, which matters only above 256 GiB and was not measured.
Column families were not built: they would separate histories from short-lived rows, which the [page files](page-files.md) do better, and recovery would need atomic flushes.

## The load generator

Its profile is flat: a quarter each parses responses, sends requests and serves connections. One wake-up per call, instead of three, did not lower its CPU time of about
1,600 µs per step, of which the connections' threads still take 440. What removes the cap is three connections per node in place of one: for polls, for completions, and for signals and histories.
More connections give the server smaller batches, so the workload is not easier.

## Release 0.4.0 against 0.3.0

6f1198a6 against 35d1c5df; [the results](performance-of-earlier-releases.md#cold-steps-per-core) have the command. The virtual cores waited for the host for 678, 703 and 526 s in the new runs,
and for 984, 456 and 314 s in the old. The runs above mostly waited under 7 s, so their rates are not comparable. Medians of the closed loops, in µs per step:

| Threads | Active, 0.4.0 | Active, 0.3.0 | Standby, 0.4.0 | Standby, 0.3.0 |
| --- | --- | --- | --- | --- |
| gRPC loops | 176 | 246 | | |
| Data loops | 402 | 367 | 201 | 163 |
| The store's writer | 133 | 84 | 119 | 69 |
| Background reads | 136 | 104 | 67 | 34 |
| Compaction | 93 | 86 | 98 | 79 |

The gRPC server's gain is there, and the store takes more than that back. Disk reads per step rose from 1.1 to 2.0. That points at the packing of [history blocks](history-blocks.md),
which no run isolated. The cause of the new p99 of 0.7 to 0.9 s in the closed loop, the first phase of each run, is unknown; the growth of the page files is a guess.
With `--cores 6`, no rate near 15,000 steps/s was reached, so the generator's limit is computed and not measured.
