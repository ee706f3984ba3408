# After a wait for a confirmed close, a time beyond the catch-up window started

- **Found by:** an independent tester (a model), as a lead. The test reproduced it.
- **Cause:** The window was checked only when a time entered the buffer.
- **Fix:** Under `Skip`, it is checked again when the close is confirmed.
- **Test:** `ScheduledOutcomeTest.actionsWaitForAConfirmedCloseAndThenKeepTheCatchUpWindow`
- **Kept for safety:** The wait itself, which lasts as long as a cut between the two sites of a namespace. `Skip` then treats the times as after an outage.
