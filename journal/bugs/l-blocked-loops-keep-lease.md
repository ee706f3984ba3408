# A site whose data loops were blocked kept its namespaces

- **Found by:** an independent tester (a model), as a lead. Reproduced in the simulator.
- **Showed as:** the site served nothing and kept its lease, so nothing failed over.
- **Cause:** the lease and the heartbeats run on the control loop, which went on reporting the partition leaders that a blocked loop had last published.
- **Fix:** a node reports no leader on a loop that has run no probe for 6 s. The failover for partitions without a leader then applies. Giving up the
  lease was rejected: it would stop the site's healthy partitions also when no other site can take over.
- **Test:** `BlockedSiteTest.namespaceLeavesASiteWhoseDataLoopsAreBlocked`.
