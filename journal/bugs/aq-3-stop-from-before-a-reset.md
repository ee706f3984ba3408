# A cancellation or termination from before a reset stops the workflow after it (partly fixed)

- **Found by:** an independent tester (a model), on real processes. The fixed case was a regression of f47ebece.
- **Symptom:** A workflow canceled a completed run. A later reset and a signal to its run were stranded. The signal reopened the run, and the old cancellation reached it.
- **Cause:** A reopening applied every cancellation that the closed run had recorded.
- **Fix:** It omits a workflow's cancellation that found the run closed before the signal was accepted.
- **Tests:** `StopBeforeResetTest.externalCancelOfAClosedRunSparesTheRunThatALaterSignalReopens` and `externalCancelOfARolledBackSenderSparesTheRunThatALaterSignalReopens`
- **Cost:** The record of such a cancellation sets `found_closed_run`. If the cancellation is stranded too, the fix needs format version 3.

These cases are open, and no fix was attempted. Each has an expected failure in `StopBeforeResetTest`. The last two were found while fixing, in the simulator.

| Trigger | Cause | Test |
| --- | --- | --- |
| A client's cancellation of a closed run is stranded, and the new site resets the run | It is re-injected into any open run of the chain, although the close did not roll back | `strandedCancelOfAClosedRunSparesALaterReset` |
| A cancellation, a reset and a signal are stranded. The new site repeats the reset, and that run completes | `LostResetMatcher.precedesReset` requires an open run, so the reopening applies the cancellation | `cancelThatALostResetUndidSparesTheReopenedRun` |
| A continue-as-new and a termination are stranded. The new site repeats the termination, and then resets | `RetriedInputs.tryRecordTermination` reads only the close event of the current run | `terminationThatTheNewSiteRepeatedSparesALaterReset` |
| As the fixed case, with a client's cancellation | The reopening applies every cancellation by a client | `clientCancelOfAClosedRunSparesTheRunThatALaterSignalReopens` |
| As the fixed case, if the sender's command is stranded too and does not roll back | Not confirmed: probably `MessageReceiver.requiresRedelivery`. It also fails if a closed run keeps no cancellation by a workflow | `strandedExternalCancelOfAClosedRunSparesTheRunThatALaterSignalReopens` |
