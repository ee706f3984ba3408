# Slow nodes and starving tasks

## Problem

With one of three nodes sending every packet 100 ms late, step p90 rose from 58 to 450 ms, and some steps waited for the whole fault.
The node met every Raft and heartbeat timeout, so it kept its leaders and clients, and nothing was logged.

## Detection

| Option | Outcome |
| --- | --- |
| Fixed latency thresholds | Not built: overload would evict every node |
| Compare request latency | Not built: an evicted node has no requests by which to show its recovery |
| Ping all peers | Not built: 870 pings a round on 30 nodes |
| Each node probes itself, and the site controller compares | Chosen. The faster of two pings is slow only if the sender is. One controller can bound the evictions. |

What failed on the way:

- Timing the sync on the log's writer thread saw nothing in the simulator, where a blocked thread's clock stands still. The witness's
  periodic write is timed from the control loop instead, which also covers the log's queue.
- The fourth highest of ten samples stayed high for a second after a network cut had healed, and evicted a healthy node. Three low
  samples in a row now end it.
- A controller that is cut off answers its own heartbeats, and considered itself connected.
- On a busy machine, a restarted node was evicted for a queue delay of 424 ms against 5 ms, a few seconds after it had become ready. The
  probable cause is code that is not yet compiled, so a node now reports no queue delay for its first 30 s.

A sync delay of 100 ms on one of three nodes does not slow steps at all, because the two followers form a quorum without the leader.

## Starvation

The first guess was that hints travel back and forth between a rendezvous node and a slow node without meeting a poll. In 15 simulated
configurations with a 100 ms delay the longest wait was 0.7 s, so that guess was wrong.

The cause is `backlog_count_hint`. A worker with a sticky backlog polls no normal queue, so new workflows wait behind every newer
sticky task. The hint is now zero while the normal queue's next task has waited for a second. Eager activities bypass a queue in
the same way, and stop under the same condition.

Three nodes and the load generator shared three cores, at 350 steps/s with 8 pollers. One worker was fixed to the slow node.

| Hint | Longest step, two alternating runs | Highest p99 of 5 s |
| --- | --- | --- |
| Always sent | 5.2 s, 5.3 s | 2.7 s, 4.9 s |
| Withheld | 2.6 s, 2.1 s | 2.4 s, 1.9 s |

Offered 4,000 steps/s, the same cluster completed 517 and 564 a second with the hint always sent, and 628 and 553 with it withheld.
No node was evicted. At 500 steps/s with the slow node the cluster was saturated, refused starts, and the load generator saw steps
of up to 38 s, while the longest recent wait for a poll on the one node that was read was 2.1 s. The probable cause is the retries of
refused starts, which count toward a first step.

## Metrics

A stored backlog count would add a write to each waiting task, and a periodic count would scan tombstones. A leader instead scans its
backlog once per session and adds the changes. A single-threaded loop over the timers, gauges and clock reads of one step, with both
tasks in the backlog, took 1.4 to 1.7 microseconds.

## Paused nodes

A pause of 3.7 s, measured earlier, did not recur. Eight pauses and cuts of real processes delayed a write by at most 2.4 s, and 230
simulated ones by at most 2.7 s. The bound is an election timeout of up to 2 s, plus 0.5 s in which the former leader may still answer.
Neither was changed.
