# Two more cancellations of a rolled-back run were acknowledged and had no effect

**Found by** a review of commit a9a42138 (a model), and reproduced in the simulator.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| The start's retry had been reset | A reset replaces the chain's request ID | The ID of the first request counts too, also for re-injected inputs | `LostRunCancelTest.cancelOfALostStartReachesItsRetryAfterAReset` |
| A signal-with-start had started the run, and its re-injection was pending | The run read as terminated, and its chain started again after the reply | `UNAVAILABLE` while inputs are pending | `RepeatedForkTest.cancelOfALostRunWaitsForTheReinjectionOfItsStart` |

**Cost:** Pending inputs can wait for a worker, and so then does the cancellation of a rolled-back run of another chain.

**Unchanged:** With no pending input and no run of its chain, the run is closed, and its cancellation succeeds as on Temporal.
