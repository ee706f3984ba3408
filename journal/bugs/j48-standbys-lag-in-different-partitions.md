# J48: both standbys lagged without a bound under a lag limit

- **Found by** `check --scenario thin-link --nodes 1 --rate 1500 --pollers 64`, run by a model. In two of two runs the lag rose steadily, to 27 and 31 s after a minute, with a limit of 5 s.
- **How it showed.** Partition 0 was current at west and partition 1 at central, and each fell further behind at the other site. A failover would have rolled back little, but would first have copied that backlog over the thin link.
- **Cause.** While a control operation waits, its partition has priority on the link to its best standby. It then gets more than its share of that link, and the limit lets it write at that rate.
  The other partition falls behind there, so the other standby becomes its best. Together they wrote 440 steps/s, and one link carries 325.
- **Fix.** In a namespace with a lag limit, the priority applies at every standby. The same command then had a longest lag of 3.6 and 4.1 s.
- **Test.** `LagLimitTest.oneStandbyStaysWithinTheLimitInAllPartitionsBesideControlOperations`: 38 s before, and 4.6 s after.
- **Cost.** The throughput is that of one link. While control operations wait in such a namespace, a standby that catches up gets their partitions first, and does not pace them.
- **Wrong guess.** [The earlier excess](../replication-lag-limit.md#a-lag-of-twice-the-limit) was put down to bursts, and to a measure that is only an upper bound.
- **Why the simulator and `check` missed it.** The simulator's test of the limit had no control operations, and CI does not run `thin-link`.
