# An edit dropped an action in its jitter delay

- **Found by:** an independent tester (a model), features
- **Symptom:** After an update, or a pause and an unpause, between a nominal time and its jittered time, the action never started.
- **Cause:** The edit marked all nominal times up to now as processed.
- **Fix:** `ScheduleEditor.skipDueTimes` keeps the last time if its jitter has not elapsed. An update that shortens the jitter starts the
  waiting action at once.
- **Test:** `ScheduleActionScenarioTest.actionInItsJitterDelaySurvivesAnEdit`
- **Cost:** None.
