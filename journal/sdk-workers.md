# SDK workers with few pollers

## Problem

A default worker has two (Go) or five (Java) polls per kind of task, and a poll is occupied for a whole commit. Three default Go
workers reached 523 and 563 steps/s at about 4,000 µs per step, and Java workers 1,054 at 2,191 µs. With autoscaling the same
nodes did 2,397 at 1,044 µs, and 2,817 at 770 µs.

The guess was that the backlog's code is expensive. Starting its tasks took 3% of the profile, which was flat. The cost is that
of wake-ups and syncs for commits that carry one transition.

## Options

Go workers with default options. docs/performance.md has the method.

| Option | Steps/s | µs per step |
| --- | --- | --- |
| A later build, with shorter forwarding and Raft latency | 1,002 | 2,163 |
| That build without loop pacing | 670 | 3,251 |
| The namespace capability that enrolls default workers in autoscaling: chosen | 2,680; 2,899; 2,243 | 999; 870; 1,063 |

[Starting tasks ahead](backlog-and-bursts.md) stays rejected. Enrollment had been left off because no fault check had run with those
pollers. The demo, and the scenarios `failover` and `node-faults` without their fixed poller count, passed once each.
Workers with an explicit count, and SDKs that lack the capability, keep the limit.

## Runs beside Temporal

Temporal 1.31.0 is one process with 32 shards, `GOGC=400` and raised rate limits. PostgreSQL has 4 GB of shared buffers.
Phases last 10 s. Java and Go ran on different guests. No result was wrong, and no step was repeated.

| Workers | Server | Steps/s | µs per step | p99, ms |
| --- | --- | --- | --- | --- |
| Java, default | Anabranch | 3,001; 3,409; 2,418 | 655; 639; 839 | 233; 182; 185 |
| | Temporal | 209; 255; 186 | 13,443; 11,053; 15,282 | 26,804; 25,641; 27,984 |
| Java, autoscaling | Anabranch | 3,207; 3,825; 3,470 | 625; 592; 655 | 127; 120; 126 |
| | Temporal | 210; 209; 233 | 12,849; 13,503; 12,335 | 2,589; 3,672; 2,656 |
| Go, default | Anabranch | 2,680; 2,899; 2,243 | 999; 870; 1,063 | 244; 189; 275 |
| | Temporal | 174; 316; 133 | 16,449; 8,944; 20,156 | 10,374; 10,564; 9,645 |
| Go, autoscaling | Anabranch | 2,621; 2,792; 2,532 | 942; 811; 894 | 202; 186; 190 |
| | Temporal | 255; 207; 159 | 11,336; 13,886; 17,823 | 2,418; 3,533; 3,287 |
| Java, `cold`, autoscaling | Anabranch | 1,136; 1,612; 1,482 | 2,074; 1,495; 1,642 | 1,079; 1,067; 1,591 |
| | Temporal | 100; 124; 85 | 27,517; 23,067; 31,894 | 16,736; 14,533; 14,328 |
| Java, `cold`, five fixed pollers | Anabranch | 739 | 3,283 | 794 |
| | Temporal | 152 | 19,117 | 27,542 |
| Java, default, 100 steps/s offered | Anabranch | 108; 98; 118 | 5,889; 5,138; 5,536 | 14; 12; 13 |
| | Temporal | 84; 97; 114 | 21,443; 20,314; 18,393 | 60; 61; 101 |
| Go, default, 100 steps/s offered | Anabranch | 94; 102; 100 | 4,213; 8,714; 7,274 | 8; 22; 13 |
| | Temporal | 78; 98; 88 | 19,151; 23,011; 25,068 | 59; 116; 72 |

`cold` ran with `--size 1500 --worker-cache 100 --pollers 5 --concurrency 128`. Anabranch had a workflow cache of 1 MiB, and Temporal
its default caches. Both stores fit the page cache. Workers missed their cache in 45 to 49% of the tasks on Anabranch, and in 66 to 74% on
Temporal. With fixed pollers, Anabranch refused 3,483 signals per second of the closed loop.

Two Go runs with 1,024 concurrent workflows ended with a call that exceeded its deadline, probably a start that was refused as overload.
