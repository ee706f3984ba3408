# Compiled code at a standby

## Problem

20 s after the active site dies at 70% of its highest rate, the new site must run that rate at twice the steady p99 at most.
A standby never runs the gRPC, deciding and matching code, and the JIT compiler needs about 50 s of load.

## Options

| Option | Result |
| --- | --- |
| Synthetic workflows in a hidden namespace of the real site | Not built: lists, metrics, backups and retention would each need an exception |
| The JDK's ahead-of-time cache | Not built: in Java 25 it holds profiles and no compiled code, so the compiler would still run during the failover |
| A temporary deployment in the process, on threads with a low priority | Not built: a starved Java thread delays every safepoint of the process |
| **The same at the normal priority, paced** | 100 steps/s per processor, and a pause above 85% utilization |

The temporary deployment has two active nodes and a standby, because forwarding and log shipping are on the request path, and the
compiler omits a branch that was never taken. For the same reason the worker varies compression, eager activities, cache misses and
batch sizes. `NmethodSweepActivity=0` keeps the JVM from discarding code that has not run for a while. Its effect was not measured,
nor was a failover hours after the warm-up.

On 3 cores, 30,000 steps took 120 to 150 s and 1 to 1.5 cores. The optimizing compiler did most of its work in the first 70 s.

## Measured

`check --scenario failover-at-peak --rate 1050` on separate machines: two sites of three nodes with 3 cores, and a third of one node.
`cold` had a p99 of 59 to 85 ms at 1,000 steps/s, 65 to 75 ms at 1,500 and 78 to 91 ms at 2,000. Six round trips are 18 ms,
so 1,500 was taken as the highest rate. Each row is one run.

| Workers | Warm-up | p99 before, ms | Steps/s from the takeover to 20 s | 20 to 30 s: steps/s; p99 | p99 of the next three periods |
| --- | --- | --- | --- | --- | --- |
| 32 pollers, 40 ms from the new site | off | 94 | 688 | 857; 1,206 | 1,329; 1,170; 1,200 |
| | on | 75 | 1,134 | 938; 963 | 549; 428; 411 |
| 192 pollers, 3 ms from both sites | off | 113 | 435 | 1,128; 759 | 230; 99; 138 |
| | on | 70 | 1,372 | 1,051; 195 | 143; 95; 101 |

The first two rows were a mistake in the set-up: the load generator stayed at the dead site, and its polls limited the rate.
The scenario now takes `--pollers`, so that it has the workers with which its rate was found. The script ended all runs but the first
before the checker had printed its verdict.

With the warm-up, the backlog of 7 s was gone 5 s after the takeover. Without it, the site refused most of those signals, and
`AdaptiveRateLimit` then needed 10 s to rise from its minimum.

**The p99 misses the target**: 2.8 times the steady one, where 2 is allowed. The new site's machines were slower, at about 100 ms when
steady. Also, the optimizing compiler still used 8 s of CPU per node in the first 20 s, probably for methods in which real traffic took
a new branch. `PerMethodTrapLimit=0` would prevent that at a cost in steady speed, and is the next thing to try.
