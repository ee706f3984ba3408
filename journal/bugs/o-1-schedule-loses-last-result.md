# A schedule whose interval exceeds the retention lost the last result

- **Found by:** two independent testers (models), without a fault
- **Symptom:** The workflows of a weekly schedule got no last result, or an old one.
- **Cause:** The schedule read its workflow only when the next action was due. Retention had deleted the run by then.
- **Fix:** `JobRunner` polls a schedule each second while it tracks a workflow. The poll only reads until the workflow has closed, so it causes no fork
  after a failover, and it does not restart a stranded run. The poll is separate from the wake time, so that actions stay punctual.
- **Test:** `ScheduledOutcomeTest.workflowGetsTheLastResultAlthoughRetentionHasDeletedItsPredecessor`
- **Cost:** One description a second for each running scheduled workflow, and one more transition for each action. A schedule that is waiting at the
  upgrade polls from its next change on.
