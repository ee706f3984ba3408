# clients-2 and clients-6: a second activity deleted the backlog row of the first

- **Found by** an independent tester (a model), clients.
- **Symptom.** A waiting activity was never dispatched once its workflow scheduled another. Behind a backlog of 40 s, 152 of 400 workflows hung. In the other direction,
  from two activities to one, the count rose by one for good.
- **Cause.** 20174e93 made the backlog skip the activities that two states share. It listed each side with its own call, and each call decided by its own state whether to
  take the shortcut. From one activity to two, the old side listed the shared activity and the new side did not.
- **Fix.** `TaskChanges.compareStates` computes both sides in one pass, so an activity is omitted from both or from neither.
- **Stored data.** `BacklogRepair` reads every workflow's state once per partition, at every site, and writes the rows that are missing. It also replaces the rows that 0.3.0
  wrote without their fairness key. The counters are then taken from the rows again, because a task that ended before its repair was subtracted without having been counted.
- **Options.**

  | Option | Result |
  | --- | --- |
  | Remove the shortcut | Correct, but gives back its gain with thousands of pending activities (profile samples of 1.72 against 1.08, in [overload](../overload.md)) |
  | Repair a workflow when it is next loaded | Rejected: a hung workflow is never loaded |
  | Repair through the workflow's operation queue | Rejected: that skips quarantined workflows, whose rows would still be missing after their release |
  | Scan, and discard the tasks that have ended during the read of a page | Chosen |

- **Tests.** `BacklogIndexTest`; `TaskChangesTest`, which equates the shortcut with the plain difference on 200 random histories; `LostBacklogRowIT`, on data that 0.4.0 wrote,
  at the active site and at a standby.
- **Why the simulator missed it.** Its workflows scheduled parallel activities only in one task, its workers always had an idle poll, and nothing compared the rows with the state.
  It now has overlapping activities, fairness keys, slow workers and `BacklogInvariant`. With the old code, seed 4 failed that invariant after 5 virtual seconds.
  My first form of the invariant folded the transition rows after each head, and failed on correct code: packing can remove those rows before the head is current.
- **Cost.** One paced scan of the heads after the upgrade, and one row per partition. A hung workflow continues when the scan reaches it.
