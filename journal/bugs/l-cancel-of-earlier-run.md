# A workflow's cancellation of an earlier run failed

- **Found by:** a model that compared the source with Temporal; confirmed on its development server 1.31.0
- **Symptom:** The sender got "not found" for a closed run whose workflow ID had a later run. Temporal reports success.
- **Cause:** The receiver knew only the current run.
- **Fix:** The delivery reads the named run, and succeeds if it is closed on the winning branch.
- **Test:** `ExternalCancelTest`
- **Cost:** None.
