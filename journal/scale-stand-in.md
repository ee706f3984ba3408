# Ninety nodes on one machine, and a thousand on paper

## Problem

Three sites of 30 nodes have to start on 32 cores within 90 s, and an idle node may use 300 MB and 1% of a core. All runs shared
the machine with other work, so CPU time is more reliable here than wall time. Each column is one run with 120 partitions.

| | First run | After the changes |
| --- | --- | --- |
| Load average, before and at the end of the start | 54, 248 | 73, 117 |
| All ready | 129 s | 44 s |
| CPU per node until then | 13.4 s | 5.4 s |
| Idle memory, median and maximum | 259, 313 MiB | 182, 187 MiB |
| Idle CPU, median and maximum | 4.0%, 9.9% | 3.2%, 10.4% |
| Wake-ups of the network thread | 183/s | 125/s |

I made three changes together, and did not have the machine time to measure them apart.

1. **Founding polled too much.** While a node waited for the slowest of its site, it fetched the whole founding state from all 29
   others ten times a second, in code that was not yet compiled. That slowed the slowest node further. A node that has agreed is now
   asked every 10 s.
2. **Ninety optimizing compilers.** C2 was the busiest thread of an idle node, with 379 of 1,000 ms. With more nodes than
   processors, the launcher now uses C1 and the serial collector. The memory gain probably comes from this too.
3. **A timer per connection.** Keepalive ticks now fall on shared instants.

A class-data archive should cut the start further. It was not tried, because the target was met.

## Results of release 0.1.0

These figures come from a
32-vCPU AMD EPYC guest that other work kept at a load average of 70 to 250.

| Measure | Result | Target |
| --- | --- | --- |
| 90 nodes ready | 44 s; 31 s and 51 s inside `check` | 90 s |
| Memory of an idle node | 182 MiB resident, at most 187 MiB | 300 MB |
| CPU of an idle node, 30 s after its start | median 3.2% of a core, at most 10.4% | 1%: missed |
| `check`, seed 1, two runs | passed, with 6 failovers each, in 3 and 4 minutes | |
| First saved step after a site is killed, paused or isolated | 6.2 to 7.7 s | 10 s |
| Graceful failover | committed in 2.3 s, but the slowest probe write took 24 s and 52 s | pause of 2 s: not shown |

## The idle target is missed

No code stands out in the idle profile. Of the remaining CPU, the network thread has 52%, the partition loop 29% and the control
loop 12%, at about 150 µs per wake-up on this overloaded guest. The wake-ups are Raft heartbeats, disk witness marks, membership
heartbeats and lease polls, each twice a second and each with its own timing, and the answers to them. Reaching 1% needs about a third
of them: send all four from one tick, or stop heartbeating idle partitions and rely on node liveness. The second changes how
failures are detected, so it needs the fault tests. I did neither.

## Faults

`check --scenario failover --nodes 30` passed twice, with 118 and 123 forked workflows. One figure is bad and unexplained. The graceful
failover committed 2.2 and 2.3 s after the call, but the slowest probe write took 24 s and 52 s. The load average rose to 250 in the
second run. The probe gives each attempt 500 ms and keeps adding 40 writes a second, so I suspect a retry storm against a cold,
starved site. A run on an idle machine would tell.

## What fails first at 1,000 nodes per site

This is extrapolated from the code, for 4,096 partitions, in the order in which I expect trouble.

1. **The site metadata leader's control loop.** It takes 2,000 heartbeats a second, and builds the list of 1,000 live names for each
   answer: about 20 MB/s. Each heartbeat also scans the reports of all 4,096 groups, which is 8 million checks a second. The same
   loop renews the lease and answers 1,000 lease polls, so the failure would be a lost lease, not just slow placement. Fix: version
   the live list and send it only when it changes, and index the reports by node.
2. **Any change of members.** The planner runs on that loop. It took 0.3 s for 4,096 partitions on 31 nodes (measured), and grows
   with the node count, so about 10 s: twice the lease. Then the whole state, about 200 kB, goes to every node. Fix: plan on a
   background thread, and send differences.
3. **The partition limit.** 4,096 partitions are four leaders per node, so one leader more or less is 25% of a node's load.
4. **Task announcements.** A rendezvous node with waiting tasks calls every node of the site as often as twice a second, per queue.
   A thousand backlogged queues are 2 million calls a second. Choosing the rendezvous node hashes all 1,000 names for each offer.
5. **Connections.** Any node forwards to any leader, and leaders announce themselves to all, so each node has at least 2,000
   connections in its site. That is affordable in memory, but batching disappears: nearly every frame is its own system call.
   Routing clients to partition leaders would restore it.
6. **Founding** needs all 1,000 nodes up at once, and is all-to-all. Found the site with a few nodes and add the rest.

The global group stays at nine voters, and the directory reaches nodes through the lease poll, so it is part of item 1.
