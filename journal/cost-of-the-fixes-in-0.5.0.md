# What the fixes of 0.5.0 cost in speed

The fixes add work to every step: a comparison of backlog rows, checksums of pages, checks of times in requests, and the timing of phases. Does a step get slower?

Release 0.4.0 (0f843d5b) and bd56da6a ran alternately on a 32-core AMD EPYC guest, each with its own load generator and a new population:

```sh
anabranch bench --cores 6 --dir sites --population pop --complete-population --workload cold --size 8000 \
    --driver protocol --pollers 256 --rate 0 --concurrency 512 --duration 20s --warm-up 25s \
    --set resources.store-memory=192MiB --set resources.workflow-cache-size=8MiB
```

| Three runs, in order | 0.4.0 | bd56da6a |
| --- | --- | --- |
| Steps/s, closed loop | 3,669; 6,182; 6,791 | 5,849; 6,378; 6,628 |
| Active-site CPU per step, µs | 1,125; 821; 780 | 855; 815; 804 |
| One standby's CPU per step, µs | 622; 393; 368 | 402; 387; 385 |
| Step latency p99, ms | 349; 229; 193 | 228; 208; 197 |
| Allocation per step at the active site, KB | 191 to 192 | 201 to 202 |
| Time that the guest's processors waited for the host, s | 1,075; 1.6; 0.8 | 928; 1.4; 0.4 |

The host disturbed the first run of each. The others differ by less than their spread, except for 5% more allocation. Three runs cannot exclude a cost of a few percent.
The gRPC threads took about 13 µs more per step, and the partitions' loops about 16. No result was wrong.

The rate at a p99 of 50 ms was not measured, and the population is a third of that in [the manual's figures](../docs/performance.md).
