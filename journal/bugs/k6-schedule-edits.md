# An acknowledged edit of a schedule rolled back

- **Found by:** the journal of schedules, and a model's record of requests
- **Symptom:** A pause, update or deletion in the lag window vanished, so a paused schedule fired.
- **Cause:** Edits were not inputs.
- **Fix:** From format version 3 each edit is an input (`ScheduleEdits`), and so is a creation, because a deletion is often followed by one.
  The later edit wins, separately for the definition and the paused state. A superseded edit is reported as dropped. The stop of a batch
  still rolls back.
- **Test:** The `stranded` cases of `ScheduleRollbackScenarioTest`.
  `ScheduleScenarioTest.actionStartsAgainIfALosingBranchTerminatedItsOrphan` relied on a lost deletion, and now supersedes it by an update.
- **Cost:** A create or update is stored twice in its transition.
