# A schedule exceeded its action limit after a forced failover

- **Found by:** an independent tester (a model), leads
- **Symptom:** A limit of 4 gave 7 completed workflows and a count of 4.
- **Cause:** The new site skipped times that the old site had run, and spent their actions on later times.
- **Fix:** A time that was due before the takeover reserves an action (`ActionLimit`). Closed orphans are counted, and unused reservations
  return when the lag window has closed. Starting all missed times was rejected: it breaks `Skip`, and does not bound the total if the old
  site skipped others.
- **Test:** `ScheduleRollbackScenarioTest.actionLimitHoldsThroughAForcedFailover`
- **Cost:** Until the old site returns or is retired, a limited schedule can withhold one action for each time that it skipped.
