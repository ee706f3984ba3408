# clients-6: update-with-start failed during a run's last workflow task

- **Found by** an independent tester (a model), clients.
- **Symptom.** `NOT_FOUND`, "aborted by closing workflow", and no run started.
- **Cause.** The request joined the open run, and the close's error went to the client.
- **Fix.** The leader runs the request once more, which then starts a run.
- **Failed attempt.** The first fix also repeated a request that had started the run itself. An independent tester (a model) showed that it then started a second run, and terminated a later caller's. Only a request that joined a run is repeated now: `updateWithStartWhoseOwnRunIsTerminatedStartsNoSecondRun`.
- **Test.** `RepeatedUpdateTest.updateWithStartDuringTheLastWorkflowTaskStartsANewRun`.
