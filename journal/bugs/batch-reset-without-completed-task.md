# A batch reset failed for a run without a completed workflow task

- **Found by:** an independent tester (a model), in a comparison with Temporal
- **Symptom:** After an outage of the workers, a reset of the timed-out runs to their first or last workflow task counted each as failed.
- **Cause:** `ResetPoints` searched only for `WorkflowTaskCompleted`.
- **Fix:** Without one, the reset point is the event after the first `WorkflowTaskScheduled`, as on Temporal.
- **Test:** `BatchEffectTest.runWithoutACompletedWorkflowTaskIsReset`
