# Leaders on unequal machines

## Problem

On 30 machines, two made 73% of the slow calls ([where-the-time-goes.md](where-the-time-goes.md)). One was not slow enough for an eviction. It had 22 leaders against a median of 18,
because each evicted node's leaders went to that node's followers. Another run saw 29 against a mean of 17. Evicted nodes that were healthy again also filled the limit of one in five, so a slower node kept its leaders.
Developers, which were models, saw all three in runs on real machines.

## Which node leads

| Option | Outcome |
| --- | --- |
| Give each leader of an evicted node to its least loaded follower | Not built. With few follower sets, four nodes get all of them |
| Move leaders greedily from the reported state | Not built. Reports are stale, and a new controller would have another goal |
| **A minimum-cost flow from the placement and the weights** | Chosen. Every controller computes the same plan, and with equal weights that is the placement |

| Nodes; partitions; evicted | Leaders of the other nodes |
| --- | --- |
| 10; 128; 2 | 16 |
| 30; 512; 1 | 17 or 18 |
| 30; 512; 6 | 21 or 22 |

A moved leader loses its caches, so a move has a cost in the plan. At a tenth of one leader's difference, 100 steps of the weights of 12 of 30 nodes made 613 moves. At a sixth they made 539, with counts as even.
A node that is down counts like an evicted one, but the other nodes exchange leaders only after 15 s, so a restart causes no such moves.

## The weights

The sensor is the sum of the four latencies that a node already reports. Call latency was rejected: a node without leaders has none, and a slow follower raises that of its leaders.
A weight falls in steps of a tenth, and rises three times more slowly. Between 1.2 and 1.5 times the median it stays. One leader can span that whole band, so each reversal doubles the wait before the next rise.
In `UnequalNodesTest`, a node that is slow with six leaders and normal with five changed its count five times in five minutes.

A throwaway change charged each task of a simulated data loop 0.9 to 1.1 ms. Two nodes in fifteen were 1.8 and 2.2 times slower, which evicted none. Each node got four workflows of one activity per second.
The times are those of whole workflows in the last 30 s, from one seed each, on the placement with random followers.

| Nodes; partitions; run | Weights | Leaders of the slow nodes | p50; p90; p99, ms |
| --- | --- | --- | --- |
| 10; 128; 240 s | Off | 13, 13 | 65; 112; 203 |
| | On | 3, 9, unchanged for the last minute | 63; 87; 148 |
| 30; 384; 150 s | Off | 12, 13, 13, 13 | 66; 106; 199 |
| | On | 3, 11, 6, 8, still falling | 66; 96; 171 |

No count of a slow node rose again. The gain is limited because such a node keeps its clients and its replicas. Sending a share of its clients away was not built, and nothing here has run on real machines.
Sites of fewer than five nodes have no weights: the median of two peers is noise, and every node stores every partition.

## Which nodes are evicted

At the limit, a slow node replaces an evicted one that has less than half its latency. An idle node always looks healthy, so two nodes that are slow only under load would replace each other for ever.
A node that is evicted again within a minute of its return therefore keeps the latency of that eviction, and only a node that is twice as slow replaces it.

The first version did nothing on three nodes: with one evicted, a node had one peer, and no comparison was made. That was also why a slow node had stayed for 16 s in [slow-nodes.md](slow-nodes.md).

`UnequalNodesTest` and `LeaderPlannerTest` show all this. The earlier tests had slowed all their nodes equally and at once, and counted only the evictions.
The site's state has two new fields. A controller of an earlier release ignores them, and returns the leaders to their placement.
