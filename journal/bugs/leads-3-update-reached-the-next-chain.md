# A repeated update reached the next chain of runs (leads-3)

- **Found by** the model that fixed leads-3, from the code.
- **Symptom.** The reply to an update without a run ID was lost, the workflow ID was started anew, and the router's repetition updated the new workflow too.
- **Cause.** An update ID is unique only within a chain.
- **Fix.** The admission of such an update stores the router's call ID and the chain. A repetition that finds another chain reports on the stored one.
- **Test.** `RepeatedCallScenarioTest.updateSparesTheNextRun`.
- **Cost.** One record and one index row for each update that names no run.
