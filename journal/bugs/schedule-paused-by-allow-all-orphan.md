# A failed orphan under `AllowAll` paused its schedule

- **Found by:** an independent tester (a model), as a lead. The test reproduced it.
- **Cause:** Every finished orphan reached the pause on failure, although such workflows are not tracked.
- **Fix:** An action under `AllowAll` never pauses.
- **Test:** `StrandedScheduleEditTest.failedOrphanUnderAllowAllDoesNotPauseItsSchedule`
