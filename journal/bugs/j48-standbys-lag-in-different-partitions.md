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

## Three nodes per site

A node with priority claims the link from the site's other nodes. With frequent control operations, a partition then got almost nothing on either link for up to 9 s, although it had stopped its tasks.
A partition whose lag has reached half of the limit at every standby now has priority too (`SharedLinkLagLimitTest`: 6.2 s before, and 4.3 s after). Such a namespace then takes more of a full link from those without a limit.

| `thin-link --rate 1500 --pollers 64`, on four cores of a busy machine | Longest lag, s |
| --- | --- |
| Before | 20 |
| Priority at every standby | 13.0; 8.5; 9.4 |
| Also at half of the limit | 6.1; 6.0; **7.5** |

**Open.** The lag no longer grows, but it passes the limit of 5 s for seconds, and one of those three runs failed the scenario's bound of 7 s. The limit and the priority consider only a partition's best standby,
and the scenario needs one standby that is within the bound in all partitions. The next step is to hold tasks by the site's lag at each standby, which partitions do not know. `ManyPartitionsLagLimitTest` is expected to fail.

Two small changes of the priority were tried in the simulator, and neither was kept. The table has the longest lag in seconds, against a limit of 5.

| Priority in a namespace with a lag limit | 12 partitions on three nodes | 6 on three | 2 on one |
| --- | --- | --- | --- |
| As it is | 6.5 | 4.3 | 4.9 |
| For each stream that is at half of the limit, whatever the other standby has | 7.7 | 4.8 | 8.0 |
| None, not even for control operations | 6.0 | 3.3 | 3.4 |

The excess remains without any priority, so that is not its only cause.
