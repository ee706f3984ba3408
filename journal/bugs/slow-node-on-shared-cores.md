# `check --scenario slow-node` failed on shared cores

- **Found by** that check, run by a model on four cores that other work shared. Neither failure was a hang or the eviction of a healthy node.
- **"Was not evicted for its slow cpu".** Reproduced. All nodes share the cores, so the peers were 90% busy, and timer lateness is then ignored as `docs/slow-nodes.md` says.
  Every promise held in that run. Not changed: without that rule an overloaded site evicts its busiest node.
- **A node that was evicted for its network did not return.** Not reproduced, but explained by the code: a return needed the node not to be contended. An evicted node is idle, so
  on shared cores its peers' work counts as other processes, a third more than for them. The eviction sustained itself.
- **Fix.** Contention delays a return only after an eviction for the CPU, as the manual says.
- **Test.** `PeerComparisonTest.idleNodeOnSharedProcessorsReturnsAfterAnEvictionForAnotherResource`.
- **The same after an eviction for the CPU.** Contention no longer delays a return while the peers are 90% busy and lose a third of their processors too.
- **A healthy node was evicted for its network** at a round trip of 29 ms against 7, while every node's loops waited 300 ms. Above 90%, the peers' waits now raise the thresholds of the network and the disk.
- **Remaining.** `PeerComparisonTest` has an expected failure for the slow node that is not evicted.

## Single steps of a minute or more

- **Symptom.** A run on four cores had steps of up to 54 s at a p50 of 0.4 s, and of 13 s before any fault. They ended when the p50 fell below 200 ms.
- **Cause.** They are refused starts. The load generator measures a workflow's first step from the time at which its start was due, and repeats a refused start every second.
  A saturated node refuses most starts, so some are refused dozens of times.
- **Evidence.** A second run logged each step of over 3 s. All 461 were first steps after refusals. The longest, 26.4 s, followed 26 refusals.
  None took over 1 s from the accepted attempt. Both runs passed.
- **Not changed.** A client sees this wait, so it belongs in the latency.
