# Priority for the replication that a client awaits

**Problem.** A control operation needs a current standby. On a link that is too thin, every partition lags. Each could have 1 MiB in flight, so the
backlog waited in the link's queue, where nothing overtakes it.

**Decision.** Each node has a delay-based window per site, which keeps the backlog in the logs. `LinkScheduler` grants it first to the partitions for
which a client waits. The receiver reports its processing time, so that a slow standby is not taken for congestion. On a healthy link the window
limits nothing.

Schedules, batches and messages get no priority. One batch would give it to every partition, and so to none.

## Time of one termination

Links of 4 Mbit/s, three nodes per site, 12 partitions, and signals at 1.5 times the bandwidth. The simulator has 20 s of lag.

| Variant | Simulator | Simulator, one standby dead | Real processes |
| --- | --- | --- | --- |
| Priority within the node's window | 3.8 s | 23.7 s | |
| And a higher delay target for a node with priority | 3.0 s | 6.0 s | 2.9, 4.4, 9.5, over 10 and 3.7 s, at 30 to 72 s of lag |
| **And a higher target for small windows** | under 10 s | under 10 s | 2.8, 1.9, 7.7, 0.6 and 0.6 s, at 31 to 54 s of lag |

The two real runs are not comparable: in the second, the load fell to the link's bandwidth after 50 s.

## Wrong guesses

- An additive increase would equalize the nodes. One stayed at 16 KiB and another at 100 KiB, so priority on the first was worth little.
- A node at the minimum window could adopt the measured delay as its baseline after 5 s. By reasoning, it would then starve the others, which would do
  the same. A fixed allowance instead throttled a link for good once its round trip rose from 40 ms to 300, 400, 1,500 or 2,500 ms.

So the baseline expires within two minutes. To keep the queue out of it, the nodes of a congested link send one segment at a time for 1.5 s in
every 30 s, by the wall clock. That costs at most 5% of such a link. The table's figures precede this change.

## A window that starts small, and an explicit claim

**Problem.** The window began at 4 GiB, so a burst filled a thin link before any delay showed, and the lease's renewal waited behind it. Snapshot pages had no window.
The test above had also become marginal, and then failed: a priority of four windows queued over 3 s, so that the watermark exchanges timed out.

**Decision.** The window starts at 32 KiB, and is at most four times what the link has carried without a queue. Snapshot pages take their size from it.
A partition with priority and a backlog tells its site's nodes every 300 ms, and they send one small segment at a time. A longer lag gets an earlier permit and a higher delay target.

The time of the first termination of `ReplicationPriorityTest`, one run each. Its partition lacks 2 to 2.9 MB, so the link allows about 6 s.

| Variant, each on top of the previous one | Seconds |
| --- | --- |
| Small initial window; priority has a window of its own and 400 ms more of delay target | 11.5 |
| Two windows, and 800 ms | 10.1 |
| Instead, permits ordered by lag | 11.0 |
| A delay target that grows with the lag (the partition's lag falls from 28 to 21 s) | 8.8 to 11.5, by its coefficient |
| The claim, sent with each full segment, instead of the higher target | 9.2 |
| **The claim for as long as the wait lasts, and no growth just after a drain** | 7.2, also with one standby dead |

- **Wrong guess.** That tuning the delay targets would suffice. A node gives way by a quarter per round, and a round takes a second on such a link.
- **Wrong guess.** That a drain only costs throughput. Its short round trips doubled every window, and the queue then reached 2.3 s.
- **A paused receiver** holds its segments' permits until their timeout. A prompt watermark exchange therefore counts as evidence of a free link, and raises the window.
- **Test of the lease.** `UnattendedFailoverTest.siteKeepsItsLeaseIfItsLinksSuddenlyCarryAFractionOfItsWrites`, formerly an expected failure.
- **Remaining.** One payload is not split: 2 MB take 16 s at 1 Mbit/s, unless the network shares the link between connections.
