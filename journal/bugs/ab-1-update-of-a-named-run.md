# An update that named its run got `NOT_FOUND`, and the next run applied it

- **Found by:** an independent tester (a model), clients
- **Symptom:** The update arrived during the task that continued as new, and the next run did not accept it within the SDK's first wait.
- **Cause:** The update moved to the next run. The SDK's repeat still named the first run, and was refused because that run was not current.
- **Fix:** If the current run has the update, and the named run is of its chain or deleted, the repeat waits for it (`UpdateHandlers.mayHaveMoved`).
- **Failed attempt:** Looking for the update after the refusal. The refusal was already recorded, so each further attempt needed a probe of the client.
- **Regression,** found by a review (a model): any unknown run ID counted as a deleted run of the chain, so a request for a deleted chain got the current chain's result.
  Now only the current run's predecessor, base run and first run do. Any other gets `NOT_FOUND` if the chain has one run, and otherwise `FAILED_PRECONDITION` with the run that has the update
  (`updateThatNamesADeletedChainDoesNotGetTheResultOfTheCurrentOne`).
- **Test:** `RepeatedUpdateTest.repeatThatNamesItsRunFollowsTheUpdateToTheNextRun`
- **Cost:** None.
