# A scheduled run dispatched before its adoption was recorded

- **Found by:** simulator seed 5102
- **Symptom:** `OrphanDispatchInvariant` failed.
- **Cause:** The losing branch had planned a start and never made it. The winner then created the run, which nothing had suspended, and
  recorded the adoption afterwards.
- **Fix:** Unless the orphan is known to be open, the plan itself adopts it.
- **Test:** `ScheduleRollbackScenarioTest.orphanThatWasNeverStartedIsAdoptedBeforeItDispatches`
- **Cost:** None.
