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
