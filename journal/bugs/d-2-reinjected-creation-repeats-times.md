# A re-injected creation of a schedule repeated completed times

- **Found by:** an independent tester (a model) of the fix for K6
- **Symptom:** After a stranded deletion and creation, each time since the failover had two completed runs.
- **Cause:** The new schedule caught up from its original creation time, with other request IDs than the schedule that had run those times.
- **Fix:** It starts after the last time that the replaced schedule processed.
- **Test:** `ScheduleReplacementTest.reinjectedReplacementRepeatsNoTimeOfTheReplacedSchedule`
- **Cost:** None.
