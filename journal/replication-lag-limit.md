# A limit on the replication lag

**Problem.** On links of 2 Mbit/s under 2,500 steps/s, the lag passed 85 s and kept rising. Nothing bounded what a failover could roll back.

**Decision.** With `--max-replication-lag`, each partition's leader refuses starts at 40% of the limit and signals at 55%, and starts no task from 80% until it is back at 65%.
The leader decides, because only it knows the lag, and because it can exempt a retry that stores nothing.

The measure is the longer of two times, at the standby that completes a confirmation quorum: the age of the oldest entry that it lacks, and the bytes that it lacks divided by the rate at which it has acknowledged.

| Option | Result |
| --- | --- |
| The age alone | Not built. At five times the bandwidth, the age reaches 2 s when 10 s of entries wait |
| **The age, or bytes over rate** | Simulator, signals at five times the bandwidth, limit 5 s: the lag stays under 5 s, and the link carries over 75% of its bandwidth (`LagLimitTest`) |
| The same on real processes: `check --scenario thin-link --nodes 1 --rate 1500 --duration 60s`, four cores, one run | Longest lag 6.05 s, mostly 1.3 to 4.4 s. 349 steps/s |

- The 6 s came while no task started. Results of running tasks and timers are never refused, and the scenario's other namespace, which has no limit, shares the link. Which of these caused it was not determined.
- Steps come in waves of a few seconds, because a partition resumes all its tasks at once. A rate of dispatch would be smoother, and is the next thing to try.
- Below 500 ms of lag the rate is ignored. After an idle period it would otherwise refuse the first burst on a healthy link.
- A first run on two cores passed with 1.4 s of lag, and showed nothing: the processors were the limit, at 137 steps/s.

## A lag of twice the limit

Further runs of `thin-link` reached 10.0, 5.8 and 5.4 s. A trace of each partition's estimate showed two causes.

- **Bursts.** Held tasks resumed when the backlog was nearly empty, because all its entries had the same age. Below 500 ms of lag the bytes were ignored, and the tasks wrote 800 KB, or 3 s of the link, in that time.
  The bytes now count at any lag for 10 s after a backlog. **That alone did not cure it**: three runs gave 10.4, 5.0 and 4.7 s.
- **A share of nothing.** One partition had no entry acknowledged by a site for 3 s, while the other got the whole link. The probable reason is the priority of the checker's control operations. An estimate from the past rate cannot foresee that.
  The thresholds are now 30, 35, 40 and 50% of the limit. The link stays full, at 330 to 355 steps/s with either set.

The scenario takes the longest lag of each site's partitions, and then the lesser site. That is an upper bound: in the traces, each partition had a site within 5.5 s. The failing runs had no trace.

With both changes, three runs had a longest lag of 4.8, 3.8 and 3.9 s.

One run killed the active site under signals at four times the bandwidth. The lag was at most 2.5 s before and 3.7 s afterwards. The oldest of 75 stranded signals was 1.7 s older than the kill, and each arrived once after the site's return.

## A dead site

One run, with a limit of 5 s, `replication.log-limit` of 4 MiB, one node per site and everything on one core. The active site was killed and stayed down for 30 minutes.

| Measure | Result |
| --- | --- |
| Steps/s in each of 34 minutes, of 60 offered | 57 to 69 |
| Sequences of a start, an update with a child, and a cancellation or termination | 577 of 577, at most 1.7 s |
| Starts of a schedule | 206 of 206 |
| Return of the site, 670,000 events behind | A snapshot in about 110 s. Step p99 rose from about 20 to 84 and 90 ms, on the core that the returning node and another test shared |

A first attempt with `check --scenario failover --outage 30m` on that core was abandoned: the checker's own load saturated it, and leases expired.
