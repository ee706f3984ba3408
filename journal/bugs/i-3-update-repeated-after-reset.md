# A reset that excluded updates forgot all update IDs of its chain

- **Found by:** an independent tester (a model), clients
- **Symptom:** An update from before the reset point ran again when its client repeated it.
- **Fix:** The reset run keeps the earlier IDs, and stores hashes of the excluded ones, which can run again (format version 3). A boundary
  transition was rejected on paper: an excluded update is usually admitted just before the reset point.
- **Failed attempt:** The first fix forgot all IDs if the base run did not lead to the current one, as in a second reset. An independent tester (a model) showed it (`SecondResetTest`).
- **Remains:** With over 2,000 excluded IDs, the reset still forgets all.
- **Test:** `RepeatedUpdateTest.resetThatExcludesUpdatesRemembersOneBeforeItsResetPoint` and `updateThatAResetExcludedRunsAgainOnce`
- **Why the limit stays (on paper):** The hashes are part of the state of each later run, so they need a bound. Keeping the earlier IDs without them would acknowledge an excluded
  update that the run lacks. Refusing the reset would leave no way to discard the updates of a workflow that they have broken.
