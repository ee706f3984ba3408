# A schedule forgot a request ID after 20 edits

- **Found by:** an independent tester's (a model's) record of requests
- **Symptom:** 25 triggers and one retry started 26 workflows. The retry of a creation restored a deleted schedule.
- **Cause:** The handlers compared only the last 20 request IDs, although each edit is an input with a permanent ID.
- **Fix:** They also look that ID up. Under format version 2 the limit of 20 remains.
- **Test:** `ScheduleActionScenarioTest.triggerThatIsRetriedAfterManyOthersRunsOnce` and `retriedCreationDoesNotRestoreADeletedSchedule`
