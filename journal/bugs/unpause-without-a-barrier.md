# An unconfirmed unpause dispatches an activity

- **Found by:** a tester (a model), as record-2: 8 or 9 of 60 workflows per run.
- **Showed as:** an unpause got `UNAVAILABLE` and rolled back, but its workflow's activity had run.
- **Cause:** the fold set an activity's barrier for four kinds of record, all of which name that activity. An unpause and a versioning override release activities without naming them.
- **Fix:** `DispatchConditions` has all that decides, outside an activity's own state, whether and where it starts. `DispatchableTasks` reads it, and the fold puts every activity behind the last control operation whenever it changes.
- **Options:** using the run's last control operation at dispatch is simpler, but updates that follow each other within a round trip would then starve every activity (`hundredUpdatesPerSecondStarveNoActivity`).
- **Tests:** `PauseRollbackTest.scheduledActivityWaitsForTheConfirmationOfAnUnpause`, and `DispatchBarrierInvariant`.
- **Cost:** the activities of an unpaused run start one round trip later. The fold makes two comparisons per record, in runs that have an activity and have had a control operation.
- **Why the simulator missed it:** its workloads paused no workflow, and the invariant covered only operations before the scheduling.
