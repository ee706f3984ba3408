# A client's cancellation of an earlier run never returned

- **Found by:** a test of batch operations, before the change that caused it was released
- **Symptom:** The call timed out for a closed run whose workflow ID had a later run.
- **Cause:** Its first decision recorded a refusal, so its second one asked for a probe of the client, again in each attempt.
- **Fix:** The first decision does not refuse a run that it does not know.
- **Test:** `BatchScenarioTest.batchCancelsTheOpenRunAfterAClosedOneOfTheSameWorkflowId`
- **Cost:** None.
