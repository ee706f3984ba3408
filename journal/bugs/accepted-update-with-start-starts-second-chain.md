# The repeat of an update-with-start started a second chain, and ran its update again

- **Found by:** a model, as a suspicion. A comparison of 90 cases with Temporal's development server 1.31 reproduced it
- **Symptom:** The run accepted the update, and completed or was terminated before the handler returned. A repeat of the call then started a run, unless its
  request ID had started the first. An SDK's retry after a lost reply is such a repeat if the call had joined an open run.
- **Cause:** `UpdateHandlers.startAndAdmit` treated every unfinished update of a closed run as one that no worker had taken.
- **Fix:** An accepted update counts as taken. The repeat gets the first attempt's outcome, `AcceptedUpdateCompletedWorkflow`, as it already did after
  continue-as-new. An update that was only admitted, or was rejected, has had no effect and still starts a run.
- **Test:** `RepeatedUpdateTest.repeatedUpdateWithStartStartsNoRunIfTheClosedRunAcceptedIt`
- **Cost:** A difference from Temporal, which starts the second chain. A caller who means to start one needs a new update ID, as after a completed update.
