# Fairness keys and limits of task queues

## Problem

Behind one tenant's 900 tasks, another's three ran at positions 902 to 905. One slow carrier could occupy every worker. There is no central queue:
a task is a row of its partition, each site derives that row from the workflow's state, and the rendezvous node sees only what leaders offer.

## Fairness

Only the last option was built. The others were rejected on paper.

| Option | Verdict |
| --- | --- |
| A position per task at its creation, as in Temporal | It is not a function of the workflow's state, so a standby cannot derive it. A key at its limit blocks the head of the queue |
| Each partition takes turns among its own keys | A key in 128 partitions gets 128 turns for each turn of a key in one |
| The rendezvous node pulls each key's next task | A cursor for each pair of key and partition, and a second protocol to repair |
| Every lane is always on offer | About 350,000 offers, repeated every 8 s, for a million Zipf tasks in 128 partitions |
| Rows sort by key, leaders offer a bounded sample of lanes, and the rendezvous node gives the turns | Chosen. A key needs one offer from any partition, and a start loads the next |

Turns use finish times. With start times, a stream of new keys would never advance the clock, and would starve an old key.
A hint that finds no poll gives its turn back. Otherwise the second key of each batch could lose every turn.

## Concurrency

| Option | Verdict |
| --- | --- |
| A share of the limit for each partition | A limit of 20 does not divide among 128 partitions |
| A counter in a Raft group | A commit in another group at each start and end, which a failover must correct |
| A ledger that partitions fence by ballot | A new leader forgets the ballot, so an old ledger can regain one partition and keep a stale count of the others |
| A ledger that claims all partitions and then verifies all claims | Chosen. It needs no ballot and stores nothing but the permit in the attempt. A partition without a leader can pause the queue |

## Measured

Three nodes with 12 partitions, and a Python SDK worker, all on three cores of a busy machine. Each line is one run.

| Case | Result |
| --- | --- |
| A new key behind 1,000,000 tasks of one key, 20 times | Its task ran after 128 to 228 ms |
| 293,494 Zipf tasks of 10,000 keys with weights 1, 2 and 4; after 20,000, 50,000 and 90,764 starts | 9,996, 9,987 and 9,992 keys were within 10% or one task of their ideal share |
| The same, summed by weight over the keys that still had tasks | 1.15, 1.15 and 0.87 of the ideal share after 20,000 starts, when a share is 1 to 4 tasks. Within 5% after 50,000, and 4% at the end |
| Live heap in that run | 222 MB at the rendezvous node, 192 and 198 MB at the others |
| Limits of 7, 3 per key and 1 for one key; 640 activities on 3 x 3 nodes, through a node kill and a graceful failover | The workers saw at most 7, 3 and 1. The longest gap between starts was 0.9 s |
| 20 starts/s with weights 3 and 1, for 8 s before and after a graceful failover | 119 and 41 starts, then 120 and 40 |
| Node CPU to schedule and run a backlog task, without keys and with 100 Zipf keys; three alternating rounds of 12,000 after two for warm-up | 1,176, 1,175 and 1,182 µs against 1,384, 1,369 and 1,375 µs |

A million tasks in 128 partitions were not run.

## The cost of fairness

The last row shows 17% more CPU, against a target of 15%. The same script ran again on three cores of a busier machine, with only the JVM's first compiler. Each cell is the extra CPU of a fair backlog in the last three of five rounds.

| Build | Extra CPU, % |
| --- | --- |
| 1,024 shared offers per partition instead of 256 | 19, 24, 11 |
| A decision skips the tasks of a queue without idle polls before their other checks | 23, 14, 6 |
| Both, which were kept | 9, 9, 14 |

Both together meet the target, but rounds of one build differ by up to 17 points, so neither change's gain is established by itself.

A profile of the first row explains 233 µs of extra CPU per task. The check of all waiting activities in each decision took 64, and the Raft loop 65. Fair order spreads consecutive starts over many
workflows and partitions, so their states are not in the processor's caches and their commits share fewer entries. Each start also deletes the row that release 0.3.0 would have written; that was left.
The guess had been page reads, which that profile no longer shows.

Queues without these features were not timed before and after. In a profile of `cold`, the classes that the features added or changed on a step's path take about 0.5% of a node's CPU,
against a target of 2%. That includes `QueueStatistics`, which existed before.

## Wrong guesses

- The rows of running attempts were parsed as if a key's long had 8 bytes. The first test with a fault found it.
- Queue settings counted toward the size limit of a namespace's other settings, so large ones made every later update of the namespace fail.
