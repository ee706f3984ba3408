# clients-9: an open workflow answered "workflow not found" to a repeated update

- **Found by** an independent tester (a model), clients.
- **Symptom.** An earlier, deleted run of the chain had taken the update ID. The repeat got `NOT_FOUND` for the workflow.
- **Cause.** The input index outlives the history, and the error of the history read went to the client.
- **Fix.** The result is gone and the update must not run twice, so the call fails with `FAILED_PRECONDITION` and names the cause.
- **Test.** `RepeatedUpdateTest.updateOfADeletedRunDoesNotDenyTheOpenWorkflow`.
