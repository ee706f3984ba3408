# A schedule overlapped after the deletion of its workflow had rolled back

- **Found by:** an independent tester (a model), as a lead. The test reproduced it.
- **Cause:** A missing run counted as a confirmed close.
- **Fix:** The deletion of a workflow that a second site has stored must be confirmed too.
- **Test:** `StrandedScheduledRunTest.skipPolicyHoldsWhenOnlyTheEndOfTheEarlierRunIsStranded`
- **Failed attempt:** Waiting for every deletion stopped the schedule of [features-8](features-8-deleted-workflow-stalls.md) again.
- **Remains:** If the start is unconfirmed at the deletion, replicates afterwards, and the deletion does not, the two can overlap. Further actions wait for both.
