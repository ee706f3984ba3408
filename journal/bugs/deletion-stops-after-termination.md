# A batch deletion left a workflow terminated, but not deleted

- **Found by:** an independent tester (a model), once, across a forced failover. In the simulator a power cut suffices.
- **Cause:** A deletion terminates an open run in one transition, and deletes it in the next. After a fault between the two, the repeated page of `ExecutionStatus = 'Running'` did not select it.
- **Fix:** A run that a deletion has terminated has a deadline, at which it is deleted (`DeletionHandler.getDeadlineMillis`). This also completes a client's interrupted deletion.
- **Rejected:** Storing and confirming each page first passed the test, but let a run that continues as new during that wait escape. One transition for both would give clients that wait for the result `NOT_FOUND`.
- **Test:** `BatchEffectTest.deletionThatIsInterruptedAfterItsTerminationIsCompleted`
- **Cost:** One timer row for each deletion of an open run. The batch's counts omit a run that is deleted this way.
