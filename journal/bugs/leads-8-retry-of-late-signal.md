# The retry of a late signal succeeded without a delivery (leads-8)

**Found by:** An independent tester (a model), leads. A retry got OK although a run was open and received nothing.
`deliver-signal` answered "workflow not found" for a deleted run.

**Cause:** The handlers treated any record of the request ID as a delivery. `deliver-signal` first read the current run.

**Fix:** A retry delivers a late signal if its run is open, and a late signal-with-start is decided again. Without a run,
`deliver-signal` starts one for a signal-with-start. Nothing can start one for a plain signal, so the error says to start the
workflow ID and repeat the command.

**Test:** `ReinjectionTest.retryOfALateSignal*` and `deliveryOfALateSignalWithoutARunNamesTheRemedy`;
`LateSignalRetentionTest` follows the remedy.

**Cost:** None.

**Why the refusal is right.** Case (c) of the script deletes the only run, and expects `deliver-signal` to deliver all the same. A plain signal
names no workflow type, task queue or input, so it cannot start a run. The only other recipient is the deleted run. A reset of it would
return data that a user has deleted, and run its code again, and would work only until the purge has freed the rows. The signal stays
listed with its payload, and the same command delivers it once the workflow ID has a run. The find itself accepts "a documented way to deliver it".
