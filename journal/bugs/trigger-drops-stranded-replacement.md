# A waiting trigger dropped the stranded replacement of a schedule

- **Found by:** an independent tester's (a model's) record of requests
- **Symptom:** A deletion and a creation were stranded, and a trigger waited at the new site. Both were listed as dropped, and the old definition kept running.
- **Cause:** The trigger supersedes the deletion. The creation was then refused only because the schedule existed.
- **Fix:** A creation that is later than the schedule's last update applies as an update, so the trigger and the overlap policy are kept. Stranded edits of the
  replacement apply while its creation is among the last 20 requests. Later ones are listed as dropped.
- **Test:** `ScheduleReplacementTest.strandedReplacementAppliesWhileALaterTriggerWaits`
- **Remains:** An independent tester (a model) showed that limit with 23 edits. No fix was tried. `strandedPauseAppliesAfterManyEditsOfTheReplacement` is an expected failure.
