# `check --scenario slow-node` failed on shared cores

- **Found by** that check, run by a model on four cores that other work shared. Neither failure was a hang or the eviction of a healthy node.
- **"Was not evicted for its slow cpu".** Reproduced. All nodes share the cores, so the peers were 90% busy, and timer lateness is then ignored as `docs/slow-nodes.md` says.
  Every promise held in that run. Not changed: without that rule an overloaded site evicts its busiest node.
- **A node that was evicted for its network did not return.** Not reproduced, but explained by the code: a return needed the node not to be contended. An evicted node is idle, so
  on shared cores its peers' work counts as other processes, a third more than for them. The eviction sustained itself.
- **Fix.** Contention delays a return only after an eviction for the CPU, as the manual says.
- **Test.** `PeerComparisonTest.idleNodeOnSharedProcessorsReturnsAfterAnEvictionForAnotherResource`.
- **Remaining.** A node that was evicted for its CPU, and shares full cores with its peers, stays evicted until they are less than 90% busy.
