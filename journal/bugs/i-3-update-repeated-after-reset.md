# A reset that excluded updates forgot all update IDs of its chain

- **Found by:** an independent tester (a model), clients
- **Symptom:** An update from before the reset point ran again when its client repeated it.
- **Fix:** The reset run keeps the earlier IDs, and stores hashes of the excluded ones, which can run again (format version 3). A boundary
  transition was rejected on paper: an excluded update is usually admitted just before the reset point.
- **Remains:** With over 2,000 excluded IDs, or if the runs after the base run do not end in the current one, the reset still forgets all.
- **Test:** `RepeatedUpdateTest.resetThatExcludesUpdatesRemembersOneBeforeItsResetPoint` and `updateThatAResetExcludedRunsAgainOnce`
