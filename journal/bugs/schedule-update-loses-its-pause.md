# A stranded update lost its pause or unpause

- **Found by:** an independent tester (a model), as a lead. The test reproduced it.
- **Cause:** A later update of the definition superseded all of it. An unpause by an update also did not outrank the failure of an orphan before it.
- **Fix:** Its paused state is re-injected like that of a patch.
- **Test:** `StrandedScheduleEditTest.pauseByAnUpdateSurvivesALaterUpdateOfTheDefinition` and `unpauseByAnUpdateIsNotUndoneByTheFailureThatPrecededIt`
