# Evictions gave one node twice its share of leaders

- **Found by** a developer, a model, in [the full-size run](../full-size-run-0.5.0.md#what-it-found). With about six of 30 nodes evicted, one led 37 partitions on average and 44 at times, against a share of 21.
- **Why the tests missed it.** `LeaderPlannerTest` used scattered replicas, which a new site no longer has. The other tests let only one node return at a time.

## Fixed: the moves were too slow

A node that has returned from an eviction gets one leader a second for ten minutes. That limit applied to all such nodes together, and any other move of the same tick used it up.
The run had 130 evictions at that site in an hour, so most nodes were probably limited, while the leaders of each newly evicted node went to its neighbours at once.

- **Fix.** The limit applies to each node. The site still makes at most eight such moves a second.
- **Test.** `EvictedNodeElectionTest.nodesThatReturnTogetherEachGetOneLeaderPerSecond`. After 4.5 s, each of two nodes had one leader before, and has four or five.

## Open: the plan itself

Thirty nodes and 512 partitions have 24 replica sets, so a node shares its partitions with about four others. If those are evicted, only it can lead them.

| Nodes; partitions; evicted | Share | The most leaders on one node, in 200 random choices of the evicted nodes |
| --- | --- | --- |
| 10; 128; 2 | 16 | 16 to 19 |
| 15; 256; 3 | 21 | 20 to 27 |
| 30; 512; 1 | 18 | 18 |
| 30; 512; 6 | 21 | 21 to 26 in 195; 34 or 38 in three; 50 in two |

The plan is optimal for its placement, so each remedy gives up something else. None was built.

| Option | What it costs |
| --- | --- |
| Evicted nodes lead the excess | [Their calls](evicted-node-wins-elections.md) took over a second, and one with a cut link fails them |
| Refuse the eviction that causes it | The slow node keeps its clients, and its falling weight then moves the same leaders to the same node |
| Scatter the replicas again | [Measured earlier](../packets-per-step.md#the-result): 32 packets per step instead of 27, and a median of 26 ms instead of 22, at all times |
| Move replicas off evicted nodes | Gigabytes of copies from slow nodes, for evictions that can end after 15 s |

`LeaderPlannerTest.evictionsGiveNoNodeOfANewSiteTwiceItsShare` is expected to fail.
