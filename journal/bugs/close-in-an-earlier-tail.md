# A run that closed in an earlier tail could not be queried or cancelled while a later site was down

- **Found by:** a tester (a model). [The rule for unknown workflows](write-to-an-unknown-workflow.md) caused it.
- **Showed as:** east's stranded tail closed a run, and reached every site. Much later, central failed. At west a query on a Core worker, a cancellation that named the run, and a multi-site result got `UNAVAILABLE` until central returned.
- **Cause:** an entry that arrives after its fence is confirmed only by a descendant. A closed run gets none, and writing one would roll back a start that central can have stranded.
- **Fix:** a tail can **settle**. The active site takes the positions of all its logs, once it has the whole tail of each later version. When every site has those positions and it still holds the lease,
  every site has every rival of the tail, and none can be written any more. Watermark exchanges spread the fact, and each site stores it. A settled transition that is on the winning branch is final.
  A declaration of loss, or an activation without the tail, voids it.
- **Options:**

  | Option | Result |
  | --- | --- |
  | Raise the confirmed sequence | Wrong: a confirmed transition never loses, and a tail has losers. Callers that hold only an ID would trust those |
  | An entry in the log that says so, as first proposed | A new kind of entry needs a format gate, and still has to show that the next site has the tail |
  | Keep what the failed site last reported of its logs | It also works while a third site is down. But a site that has lost its disks reports a shorter log of its own, and a second argument is needed for the quorum |
  | Claim each closed run when its tail arrives | One more transition per workflow, in the middle of the reconciliation |

- **Tests:** in `UnknownWorkflowTest`, `runThatClosedInASettledTailIsServedWhileASiteIsDown`. `closeInAnEarlierTailIsNotFinalWhileALaterTailCanHaveARival` shows the case that must still wait.
- **Check:** in 200 random seeds, 390 tails settled. A temporary probe in the branch switch saw no settled tip lose at any site.
- **Remains:** `runThatClosedInAnEarlierTailCanBeQueriedWhileASiteIsDown` is unchanged, and still an expected failure. It kills central at the moment when all sites have the tail, 334 ms after the link heals,
  and the tail would have settled 1.5 s later. Until a message that central sent after storing the tail arrives, west cannot tell this from the case with a rival.
- **Cost:** one field per stranded log in its descriptor and in exchanges. A tail settles only while all sites are up, so a second failure within seconds of its arrival, or during another site's outage, still means `UNAVAILABLE`.
- **Why the simulator missed it:** `UNAVAILABLE` during a fault breaks no invariant.
