# An unpause was lost after a pause on failure

- **Found by:** an independent tester (a model), features
- **Symptom:** A client saw `paused`, unpaused, and the schedule paused again for the same failure.
- **Cause:** Describe showed a pause that no step had stored yet.
- **Fix:** Describe shows only a stored pause. The tester's lead of a long failure message that takes the job past its size limit is closed
  by reading: the note is cut to 1,000 characters, and only clients' edits are checked for size.
- **Test:** `ScheduleActionScenarioTest.unpauseThatFollowsAVisiblePauseOnFailureLasts`
- **Cost:** A pause on failure shows up to 1 s later.
