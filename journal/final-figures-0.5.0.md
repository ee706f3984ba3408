# The last measurements of release 0.5.0

9452f0e6 against 0.4.0 (0f843d5b), alternating on an otherwise idle 32-vCPU AMD EPYC guest, under the load generator of 9452f0e6. Each run had a new cluster and 25,000 new workflows.
**9452f0e6 had `G1NewSizePercent=50`, which the release does not.** 0.4.0 ran with its own 25.

```sh
anabranch bench --cores 6 --dir sites --population pop --complete-population --workload cold --size 25000 \
    --driver protocol --pollers 256 --rate 0,2700,3360 --concurrency 512 --duration 10s --warm-up 25s \
    --set resources.store-memory=192MiB --set resources.workflow-cache-size=8MiB
# 0.4.0: --release DIR --jvm-option=-XX:G1NewSizePercent=25
```

| Three runs | 0.5.0 | 0.4.0 | Target |
| --- | --- | --- | --- |
| **Steps/s per core** | **652; 722; 686** | 652; 560; 428 | 830: **missed** |
| Wait for the host, s | 13; 2.0; 1.7 | 73; 2.3; 1.2 | |
| Closed loop, steps/s | 5,629; 5,851; 5,790 | 5,610; 5,813; 6,412 | |
| Its active-site CPU per step, µs | 977; 946; 918 | 924; 889; 839 | 550: **missed** |
| Of that, compaction | 171; 123; 121 | 112; 84; 94 | |
| Its refused calls per second | **147; 508; 273** | None | |
| Its KB written per step and replica | 11.7; 10.3; 10.3 | 9.8; 9.0; 9.2 | 14 |
| Its replication lag p99, ms | 256; 234; 237 | 238; 308; 268 | 250: missed in one run |
| Its CPU per step at a standby, **with that site's warm-up**, µs | 1,045; 901; 901 | 1,074; 918; 900 | |
| CPU per step at a standby in the last phase, when the warm-up seems to have ended, µs | 459; 441; 461 | 501 in the run at a like rate | 200: **missed** |

No result was wrong, and no step repeated. Steps loaded 0.84 workflows each, and half of the tasks missed the worker's cache.

- **The main number's ranges touch, and the search understates 0.4.0.** In its second and third run, a failed phase at 2,700 steps/s ended or lowered the search. Its first run equalled the first of 0.5.0.
  The p99 at equal rates is better evidence: it was lower in every comparison at 2,700 or more steps/s, except for one at 2,700 and one at 3,360.
- **The closed loop has not gained, and costs 6 to 9% more CPU per step.** Compaction is 59, 39 and 27 µs of the differences of 53, 57 and 79 µs: all of it in the pair that the host disturbed, and a third in the last.
- **The closed loop met refusals**, because [level 0 reached 29 files](bugs/level-0-refuses-calls-at-saturation.md). That was fixed after these runs. No open-loop phase had a refusal.

## Every open-loop phase

Each entry is the offered steps/s, then p50/p99 in ms.

| Release | Phases |
| --- | --- |
| 0.4.0 | 2,700 9/29; 3,360 12/46; 5,040 36/142; 4,115 21/94; 3,718 13/46; 3,911 12/49.5 |
| 0.5.0 | 2,700 14/42; 3,360 14/44; 5,040 28/80; 4,115 22/59; 3,718 15/36; 3,911 13/40 |
| 0.4.0 | 2,700 11/74; 3,360 12/38 |
| 0.5.0 | 2,700 10/26; 3,360 12/39; 5,040 27/74; 4,115 17/44; 4,554 21/79; 4,329 12/35 |
| 0.4.0 | 2,700 11/51; 3,360 15/82; 1,800 6/15; 2,205 8/25; 2,440 5/12; 2,567 5/23 |
| 0.5.0 | 2,700 11/35; 3,360 12/29; 5,040 23/72; 4,115 19/49.9; 4,554 20/55; 4,329 15/just over 50 |

## The phases of a step

The nodes' timers in the highest phase that held, in the second run of 0.5.0: 4,329 steps/s. Each cell has the mean, and the p99 from buckets that span a factor of two, in ms.

| Phase | Signal | Workflow task's completion | A worker's history call |
| --- | --- | --- | --- |
| **The whole call** | 5.0; 16 | 3.7; 14 | 3.2; 14 |
| Frontend | 0.05; 0.8 | 0.15; 1.8 | 0.08; 1.0 |
| Forwarding | 0.90; 7.0 | 0.04; 1.2 | 0.18; 3.6 |
| The loop's queue | 0.40; 3.5 | 0.59; 3.8 | 0.50; 3.7 |
| Load, or history read | 0.91; 6.3 | | 2.5; 8.0 |
| Decision | 0.04; 0.2 | 0.03; 0.2 | |
| Commit | 2.7; 8.0 | 2.9; 8.0 | |

A commit's quorum took 2.4; 7.8, and a sync as its loop sees it 1.2; 6.7. Matching took 0.05; 1.0, so it is no cause on three nodes. In the other two runs, the signal's call took 6.0 and 8.1 ms on average.

## What stands in the way

At the target of 4,980 steps/s, the site is at 86% of its saturation rate, and the p99 is 72 to 80 ms. The data loop is then runnable nearly all the time, and whatever takes its core builds a queue ([stalls.md](stalls.md#what-the-slowest-steps-met)).
The p99 held up to 69 to 74% of saturation, so the target needs about 7,000 steps/s in the closed loop, or a fifth less CPU per step. With 8,000 workflows, which saturate at 6,500 to 7,200, the p99 at 5,000 steps/s was 48 to 58 ms.

## Other workloads

03c7e96a against 0f843d5b, under one generator, with the protocol driver in a closed loop. The active nodes had two cores each, and the standbys no warm-up. There was time for **two** alternating pairs, with one phase of 6 s.
The virtual cores waited 2.1 and 1.1 s for the host, and 33 and 1.3 s under 0.4.0. Each cell has steps/s, then active-site µs per step.

| Workload | 0.5.0 | 0.4.0 |
| --- | --- | --- |
| `warm` | 14,949, 15,624; 335, 324 | 13,552, 15,135; 374, 330 |
| `signals` | 6,593, 6,515; 812, 827 | 5,872, 7,717; 878, 685 |
| `fanout` | 16,480, 16,868; 288, 286 | 14,914, 16,411; 298, 288 |
| `long-history` | 8,631, 10,361; 544, 446 | 7,959, 8,590; 507, 474 |

**`signals` was 16% slower in the undisturbed pair**, and 12% faster in the other. Both releases refused 290 to 660 calls per second in it. **Three later pairs show no regression.**
They compared a build just after ef6a37e1 with 0f843d5b under one generator, with `--cores 6 --pollers 256 --concurrency 512`, a warm-up of 30 s and two closed-loop phases of 10 s.

| `signals`, the mean of both phases | 0.5.0 | 0.4.0 |
| --- | --- | --- |
| Steps/s | 6,418; 7,026; 7,462 | 5,325; 6,444; 6,884 |
| Active-site µs per step | 777; 755; 720 | 947; 828; 768 |
| Refused calls per second | 280; 296; 418 | 420; 400; 504 |
| Wait for the host, s | 134; 2.2; 1.0 | 102; 12; 1.1 |
