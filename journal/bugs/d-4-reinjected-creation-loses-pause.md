# A re-injected creation of a schedule undid a later pause

- **Found by:** an independent tester (a model) of the fix for K6
- **Symptom:** A schedule that was paused at the new site ran again when a stranded deletion and creation arrived.
- **Cause:** Both were compared only with later updates.
- **Fix:** The new schedule inherits a later paused state. A deletion is also dropped while an action of a later trigger or backfill has yet
  to start.
- **Test:** `ScheduleRollbackScenarioTest`: `reinjectedReplacementKeepsALaterPause`, `strandedDeletionIsDroppedWhileALaterTriggerWaits`.
- **Cost:** None.
