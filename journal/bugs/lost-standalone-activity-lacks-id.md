# A standalone activity whose start had rolled back was described without its ID

- **Found by:** two independent testers (models), as a lead
- **Cause:** The record of a lost run has no activity.
- **Fix:** The description takes the ID from the request. Its type and options stay empty.
- **Test:** `StandaloneActivityTest.runWhoseStartRolledBackIsDescribedWithItsActivityId`
