# Two runs of a schedule overlapped after a close rolled back

- **Found by:** two testers' (models') records of requests. This is what [the first fix](l-schedule-overlaps-reopened-run.md) left.
- **Cause:** A schedule started the next run as soon as the previous close had committed at one site. The two workflows are in different
  partitions, so the start could survive a failover that the close did not.
- **Fix:** A schedule records a close only once it is confirmed, as a parent does for a child (`CloseConfirmations`, format version 3). Actions
  that fall due meanwhile wait in the buffer. Terminating or suspending one of the two runs afterwards was rejected on paper: both can get
  tasks before the schedule's first step, and both started legitimately.
- **Test:** `StrandedScheduledRunTest.skipPolicyHoldsWhenOnlyTheCloseOfTheEarlierRunIsStranded`
- **Cost:** One call for each close. While replication lags, a schedule starts at most one action in each period of the lag, except under
  `AllowAll`. With two sites, a cut link stops it after one action. The script of leads-7 waits for four runs while replication is held, so it needs
  `reconciliation.confirm-messages` off, or `AllowAll`. `ScheduleRollbackScenarioTest` runs with both settings.
