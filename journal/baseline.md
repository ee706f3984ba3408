# The baseline

The tag `baseline` is commit 04d66f90b0c2. It is the first commit at which the whole of `./mvnw verify`
was seen to pass, with the demo and the SIGKILL tests on real processes. The `temporal` CLI test and the
benchmark were run on it afterwards. Earlier commits ran the demo, but each had a failing test.

It is not an untuned commit: it already has references in the origin log, loop pacing, insertion hints,
deferred follower writes and segment reuse. journal/step-cost.md has the figures from before them.

Three runs on a 32-vCPU AMD EPYC guest with nothing else running, alternating with d11a4ae. Three sites of
three nodes, with the commands in docs/performance.md, and the load generator of d11a4ae for both.

| Measure | baseline | d11a4ae |
| --- | --- | --- |
| `warm`, 10,000 offered: steps/s | 8,902; 8,464; 10,089 | 10,621; 9,560; 10,059 |
| Active-site µs per step | 915; 973; 856 | 751; 812; 779 |
| Standby µs per step, central | 385; 370; 361 | 385; 345; 366 |
| Step latency p50, ms | 574; 510; 321 | 210; 399; 363 |
| `cold`: active-site µs per step | 4,399; 4,120; 3,780 | 3,027; 2,797; 2,644 |
| Step latency p99, ms | 134; 79; 117 | 50; 51; 37 |
| 100 steps/s through the SDK: p50, ms | 5.8; 8.2; 5.0 | 6.3; 4.6; 4.9 |
| Temporal's dev server, µs per step | timed out; timed out; 16,082 | 17,046; 15,170; 15,103 |

Two baseline runs reached the 150 s limit of a run before their last part, the dev server. The other parts
had finished. No run had a wrong result or a repeated step.

The `warm` latencies are those of a saturated system: the same rate on separate machines has a p50 of
30 ms. Whether the limit here is the 128 pollers or the shared machine was not determined.
