# The repeat of an update-with-start started a second chain, and ran its update again

- **Found by:** a model, as a suspicion. A comparison of 90 cases with Temporal's development server 1.31 reproduced it
- **Symptom:** The run accepted the update, and completed or was terminated before the handler returned. A repeat of the call then started a run, unless its
  request ID had started the first. An SDK's retry after a lost reply is such a repeat if the call had joined an open run.
- **Cause:** `UpdateHandlers.startAndAdmit` treated every unfinished update of a closed run as one that no worker had taken.
- **Fix:** The call's receipt is stored under its request ID and update ID, so it also identifies an SDK's retry. That retry gets the first attempt's outcome,
  `AcceptedUpdateCompletedWorkflow`. An update that was only admitted, or was rejected, has had no effect and still starts a run.
- **Failed attempt:** The first fix returned that outcome whatever the request ID. The Python SDK's
  `test_update_with_start_does_not_attach_to_non_completed_update_in_closed_workflow` requires that a new call starts a chain.
- **Not affected:** A chain that had continued as new or been retried. Temporal starts a second chain there too.
- **Test:** `RepeatedUpdateTest.updateWithStartThatAClosedRunAcceptedStartsARunOnlyUnderANewRequestId`
- **Cost:** One index read for an update that a closed run has left unfinished.
- **Remains:** An independent tester (a model) showed that a call which joins an accepted update writes no receipt, so its retry after the close starts a chain, as on Temporal.
  No fix was tried. `retryOfAnUpdateWithStartThatJoinedAnAcceptedUpdateStartsNoRun` is an expected failure.
