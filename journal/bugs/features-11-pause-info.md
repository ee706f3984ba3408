# Lists omitted the runs with a paused activity

- **Found by:** an independent tester (a model), features
- **Symptom:** A query on `TemporalPauseInfo` matched nothing, so an unpause batch did nothing.
- **Cause:** The name was valid, and nothing derived its value.
- **Fix:** The description and the index derive it from the pending activities. A description no longer overwrites derived attributes, so it
  has `BuildIds` too. An activity that was paused before the upgrade is indexed only after an unpause and another pause.
- **Test:** `PausedActivityListTest`
- **Cost:** None.
