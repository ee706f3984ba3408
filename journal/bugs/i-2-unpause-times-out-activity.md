# An activity timed out at its unpause

- **Found by:** an independent tester (a model), clients
- **Cause:** [The first fix](l-paused-activity-times-out.md) only hid the schedule-to-close deadline during the pause.
- **Fix:** The unpause records the length of the pause, and moves the activity's scheduled time by it. SDKs derive their own deadline from that time.
  The field needs format version 3. At first it was always written, and an independent tester (a model) showed that a 0.2.0 standby then kept another deadline
  through its upgrade (`ActivityTest.unpauseMovesNoDeadlineWhileASiteWouldNotFoldThat`).
- **Test:** `ActivityTest.excludesAPauseFromTheScheduleToCloseTimeout`, which replaces a case that expected the timeout.
