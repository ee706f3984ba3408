# Updates get no answer after failovers on a busy machine

- **Found by** `check --scenario failover --outage 30s`, with seed 1, and with seed 2 and `--retire`. **It is not fixed.**

| Cores for nine nodes and the checker, at 9d3db4b1 | Failed runs | Unanswered requests | Longest gap of a graceful failover |
| --- | --- | --- | --- |
| Five, shared by two runs | 0 of 4 | 0 | 21 to 44 s |
| Two | 2 of 2 | 341 and 469 | 57 and 111 s |

- **Cause.** The workflow tasks of the control sessions waited up to 208 s in their queue. Its worker has four pollers, and a poll is occupied for a commit, which took up to a second.
  Sessions start at 2.5 per second whatever the delay. Each one that waits for an update keeps its workflow open, which adds a step every 2 s.
  Admission never stops this, because a node admits 5 starts per second at any delay.
- **Only updates waited.** The other unanswered requests were never sent: their sessions reached them after the checker's last deadline. No other promise was broken.
- **Graceful failovers.** The one whose log was read took 1.8 s, for a reported gap of 21 s. The probe's calls have a deadline of 500 ms, and commits at the new site took 1 to 2 s.
  By the code, expired calls and their retries still run, which prolongs that state.
- **Wrong guess.** The congestion window of 236dfc9c. Cancellations and terminations need replication too, and were answered.
- **Not reproduced.** An earlier run in which 14 of 479 updates took 12 s during the outage. Both failures above ended before the outage.
- **To try.** A minimum rate of starts that falls with the age of the backlog. Dropping a client's write at the leader once its timeout has passed. Dispatching the tasks of pending updates first.
