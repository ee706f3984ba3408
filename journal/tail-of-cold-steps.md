# The tail of cold steps

## Problem

The p99 of `cold` exceeds 50 ms at about half of the saturation throughput. These measurements look for the causes. No default was changed.

## A closed loop that was not closed

`cold --saturate` did not exit in 79ede374. The suspect was a spin in the choice of a workflow. By the code, the spin was an effect: an operation
ended when its signal was acknowledged, so nothing bounded the backlog of steps. Since 2defe2c0 an operation waits for its step. Closed-loop
figures of `cold` and `signals` before and after that commit are not comparable. Closed loops at a fixed concurrency now exit; `--saturate` itself was not run again.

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

## Not tried

- One wake-up per call in the load generator, and more connections.
- Flushes at different times on the replicas.
- The time that threads wait for one of a node's two cores, from the second field of `schedstat`. The p50 is 11 ms at half load even in memory.
