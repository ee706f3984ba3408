# A stranded trigger terminated a later workflow

- **Found by:** an independent tester (a model), features
- **Symptom:** Under `TerminateOther`, a trigger that had completed at the old site terminated the new site's workflow.
- **Cause:** The action of an orphan was buffered like a new one.
- **Fix:** A step reads its orphans. One that has closed is counted and starts nothing. A re-injected request that precedes a queued or
  running action gets the policy `Skip` instead of one that stops it.
- **Test:** `ScheduleRollbackScenarioTest.strandedTriggerDoesNotTerminateALaterWorkflow`
- **Cost:** Up to 100 describe calls in each step of a schedule that has orphans.
