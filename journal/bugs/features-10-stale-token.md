# A stale conflict token restored a used action

- **Found by:** an independent tester (a model), features
- **Symptom:** An update with a token from before the last limited action succeeded, and a second workflow started.
- **Cause:** The remaining actions changed without the revision.
- **Fix:** `ActionLimit` raises the revision with each change.
- **Test:** `ScheduleActionScenarioTest.limitedActionMakesAConflictTokenStale`
- **Cost:** None.
