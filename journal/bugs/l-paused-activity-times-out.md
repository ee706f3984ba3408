# A paused activity reached its schedule-to-close timeout

- **Found by:** a model that compared the source with Temporal; confirmed on its development server 1.31.0
- **Symptom:** The activity timed out during the pause. Temporal holds it, and times it out at the unpause.
- **Cause:** The pause suspended only the schedule-to-start timeout.
- **Fix:** It suspends the schedule-to-close timeout too. The time still counts.
- **Test:** `ActivityTest.timesOutAPausedActivityOnlyAfterItsUnpause`
- **Cost:** None.
