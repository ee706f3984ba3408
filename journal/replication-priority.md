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
