# Planning replica swaps blocked the control loop

- **Found by** a tester (a model), once, on an upgraded site of 9 nodes with 4,096 partitions. No call failed.
- **Showed as:** ten minutes after the start, the loop that renews the lease ran for 4.6 s, and that node's lease expired. No replica moved.
- **Cause:** the search is quadratic in the partitions. It also searched for nodes that already had their swap of the round, and then discarded the result.
- **Fix:** it skips those nodes, and runs on the background pool, because a round without any swap still searches everything. A plan is discarded if the site's state has changed meanwhile.

  | First round with 4,096 partitions, one run on a busy machine | 9 nodes | 30 | 100 |
  | --- | --- | --- | --- |
  | Before, ms | 3,334 | 5,455 | 4,909 |
  | After, ms | 29 | 12 | 67 |

- **Unchanged:** a new site makes all its swaps when it is founded, in 2 to 3 s at that size, before it has a lease.
- **Test:** `ReplicaSwapTest.plansOffTheLoopAndDiscardsThePlanAfterAChangeOfMembers`. It was not run on the old code, which submits no task to hold. The tester's script of 14 minutes was not rerun.
- **Why the simulator missed it:** computation takes no virtual time.
