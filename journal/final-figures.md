# The last measurements of release 0.4.0

9937af22 against 0.3.0 (35d1c5df) on a 32-vCPU AMD EPYC guest. [Performance](../docs/performance.md) has the commands. There was time for 25,000 workflows and phases of 10 s, not for 100,000 and 30 s.
Each release kept its cluster and population between runs, and its nodes restarted for each. The closed loop came first, so it includes 89 to 154 µs of compilation per step.

## Every open-loop phase of `cold`

In the order of the runs and phases. Each entry is the offered steps/s, then p50/p99 in ms.

| Release; cores | Wait for the host, s | Phases |
| --- | --- | --- |
| 0.3.0; 6 | 25 | 2,070 17/45; 2,576 17/54; 2,309 16/132; 2,186 14/31 |
| 0.4.0; 6 | 48 | 2,700 15/95; 3,360 12/64; 1,800 5/15; 2,205 8/87; 1,992 7/22; 2,096 6/17 |
| 0.3.0; 6 | 3.3 | 2,007 15/44; 2,497 15/47; 3,746 29/112; 3,058 25/96; 2,763 18/55; 2,627 17/56 |
| 0.4.0; 6 | 2.0 | 1,924 7/19; 2,394 7/23; 3,591 10/33; 5,386 43/832; 4,398 21/74; 3,974 19/163; 3,778 13/50.5 |
| 0.3.0; 6 | 0.9 | 2,292 16/47; 2,853 17/52; 2,557 14/44; 2,701 15/42 |
| 0.4.0; 6 | 1.4 | 3,297 10/73; 4,102 15/62; 2,198 7/49; 2,692 8/27; 2,979 8/24; 3,134 9/39 |
| 0.3.0; 12 | 219 | 3,747 26/64; 4,408 25/86; 5,157 34/124 |
| 0.4.0; 12 | 57 | 4,347 14/72; 5,115 14/80; 5,984 28/95 |
| 0.3.0; 12 | 23 | 2,623 14/35; 3,086 15/37; 3,610 16/48 |
| 0.4.0; 12 | 16 | 3,043 7/20; 3,580 8/32; 4,189 8/22 |

The p50 has halved, and the p99 now depends on single stalls: in the third run of 0.4.0 it was 49 ms at 2,198 steps/s and 24 ms at 2,979. Their cause was not traced.
The search takes a failed phase as an upper bound, so one stall lowers its result.

## Other workloads

The virtual cores waited 1.5 s in 342 s. The baseline, 04d66f90, ran in Temporal's position afterwards. It was still getting faster, so only its last phase counts:

| `warm` | Baseline: steps/s; µs per step | 0.4.0, last phase | CPU ratio |
| --- | --- | --- | --- |
| Protocol driver | 3,020, 3,768, 4,827; 1,000, 792, 617 | 7,865; 362 | 1.7 |
| Java SDK | 895, 1,119, 1,195; 2,891, 2,076, 1,879 | 5,062; 489 | 3.8 |

`timers` and `burst` ran only on d7d54788, twice beside 0.3.0, while the host took 8 to 35% of the CPU time:

| Measure | 0.4.0 | 0.3.0 |
| --- | --- | --- |
| 20,000 timers within 10 s: µs per step | 1,859; 1,486 | 1,900; 1,642 |
| Their p50; p99, s | 2.7, 1.3; 4.3, 1.9 | 1.8, 0.7; 3.4, 2.0 |
| Time to accept 10,000 signals, s | 3.9; 2.3 | 3.4; 2.4 |

## What failed or was not run

- The runs with TLS gave no figure. The script restarted the active site to add its certificates, which caused a failover.
- The latency of `warm`, the third pair with 12 cores, and the last four operations of `time-operations` did not fit the time.
- `time-operations` ran on 705e203b.
