# R3: replies to a start lacked the first run ID

- **Found by** an independent tester (a model), clients.
- **Symptom.** After continue-as-new, a start with `USE_EXISTING` from Python gave a handle with a wrong first run ID.
- **Cause.** Only update-with-start set `first_execution_run_id`.
- **Fix.** Start, signal-with-start and the already-started error set it.
- **Test.** `RepeatedUpdateTest.startOfAContinuedChainNamesItsFirstRun`, on the API. It was not repeated with the Python SDK.
