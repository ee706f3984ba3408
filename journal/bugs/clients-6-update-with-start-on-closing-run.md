# clients-6: update-with-start failed during a run's last workflow task

- **Found by** an independent tester (a model), clients.
- **Symptom.** `NOT_FOUND`, "aborted by closing workflow", and no run started.
- **Cause.** The request joined the open run, and the close's error went to the client.
- **Fix.** The leader runs the request once more, which then starts a run.
- **Test.** `RepeatedUpdateTest.updateWithStartDuringTheLastWorkflowTaskStartsANewRun`.
