# A failover terminated scheduled workflows under `AllowAll`

- **Found by** an independent tester (a model), in the review of the fix that made such workflows orphans.
- **Symptom.** With a catch-up window shorter than the lag, or a stranded change of the interval, the old site's workflows were terminated although the schedule allows them.
- **Cause.** The new site had passed their times, and an orphan without a pending action is terminated.
- **Fix.** If the winning schedule is enabled, allows all overlaps and has that time, the orphan's action is buffered, and its start adopts the workflow.
- **Test.** `ScheduleRollbackScenarioTest.workflowsUnderAllowAllContinueAlthoughTheWinnerHasMissedTheirTimes`.
- **Cost.** None. The time is also counted as missed.
