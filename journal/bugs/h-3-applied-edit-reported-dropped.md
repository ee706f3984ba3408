# Schedule edits that took effect were reported as dropped

- **Found by:** an independent tester's (a model's) record of requests
- **Cause:** A re-injected update or patch counted as dropped if a later edit had superseded its paused state, although the rest of it applied.
- **Fix:** Only an edit that is wholly superseded is dropped.
- **Remains:** A trigger or backfill whose workflow completed at the old site is listed as dropped if the schedule was deleted meanwhile. The
  re-injection cannot see that workflow, which is in another partition. Two fixes were rejected on paper. The losing branch's own record has no outcome,
  because a close that is not confirmed is not stored. Counting the trigger as applied if that branch had planned its start would hide a workflow that never ran.
- **Failed attempt:** A trigger that precedes the deletion counted as applied. That passed the expected failure, and hid a trigger whose workflow was
  terminated as an orphan (`terminatedTriggerOfADeletedScheduleIsReportedAsDropped`). The schedule's partition stores no outcome in either case, so it
  must err in one. The attempt was reverted, because a loss that is not listed is worse.
- **Test:** `ScheduleRollbackScenarioTest.strandedUpdateThatLosesOnlyItsPauseIsNotReportedAsDropped`
