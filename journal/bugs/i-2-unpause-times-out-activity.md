# An activity timed out at its unpause

- **Found by:** an independent tester (a model), clients
- **Cause:** [The first fix](l-paused-activity-times-out.md) only hid the schedule-to-close deadline during the pause.
- **Fix:** The unpause records the length of the pause, and moves the activity's scheduled time by it. SDKs derive their own deadline from that time.
  A site of an earlier release ignores the field.
- **Test:** `ActivityTest.excludesAPauseFromTheScheduleToCloseTimeout`, which replaces a case that expected the timeout.
