# A schedule overlapped after the deletion of its workflow had rolled back

- **Found by:** an independent tester (a model), as a lead. The test reproduced it.
- **Cause:** A missing run counted as a confirmed close.
- **First fix, incomplete:** Only the deletion of a workflow that a second site had stored needed a confirmation, so that the schedule of
  [features-8](features-8-deleted-workflow-stalls.md) went on during a lag. A start that was in flight could then arrive without its deletion, and the two overlapped.
  The active site cannot tell such a start from one that never arrives.
- **Fix:** Every deletion must be confirmed, like any other close.
- **Test:** `StrandedScheduledRunTest.skipPolicyHoldsWhenOnlyTheEndOfTheEarlierRunIsStranded` and `skipPolicyHoldsWhenOnlyTheStartOfADeletedRunReplicatesLate`
- **Cost:** While replication lags, the next action waits after a deletion as it does after a completion.
