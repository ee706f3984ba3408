# A paused schedule stopped its workflow for an action that it then discarded

- **Found by:** an independent tester (a model), as a lead
- **Cause:** `TerminateOther` and `CancelOther` acted on every buffered action.
- **Fix:** Only an action that can still start stops the running workflow.
- **Test:** `ScheduleActionsTest`
