# A node that was cut from one other site kept its partitions

- **Found by** an independent tester (a model).
- **Symptom.** In a namespace of two sites with multi-site durability, the partitions of that node took no write. All nodes stayed ready, and nothing failed over.
- **Cause.** `RemoteSiteProbe` measured one silence for all sites, so the third site's answers hid the cut.
- **Fix.** It pings each site. A node is evicted if a site has been silent for 5 s while most of its peers have had that site's answers for 10 s. The second condition
  spares a node that reconnects a little later than its peers.
- **Tests.** `RemoteLinkCutTest`: `nodeThatIsCutFromOneSiteLosesItsPartitions` failed before. `nodeThatReconnectsToASiteAfterItsPeersIsNotEvicted` covers the second condition.
- **Cost.** Two pings a second per node and other site. The node is evicted even if a third site could relay all its namespaces.
- **Remaining.** The limit on evictions applies.
