# CancelOther stopped after a continue-as-new

- **Found by:** an independent tester (a model), features
- **Symptom:** The run that continued a canceled one was never asked to cancel, and the buffer grew.
- **Cause:** Every cancellation had the request ID of the first run, so later ones were duplicates.
- **Fix:** The request ID derives from the current run.
- **Test:** `ScheduleActionScenarioTest.cancelPolicyAsksTheRunThatContinuesACanceledOne`
- **Cost:** None.
