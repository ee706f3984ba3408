# A cron chain ended if a run caught its cancellation

- **Found by:** a model that compared the source with Temporal; confirmed on its development server 1.31.0
- **Symptom:** No further run started. Temporal continues the chain.
- **Cause:** A cancellation request suppressed the next run, however the run closed.
- **Fix:** Only a run that closes as canceled ends the chain.
- **Test:** `RunLifecycleTest.continuesACronChainWhoseRunCatchesItsCancellation`
- **Cost:** None.
