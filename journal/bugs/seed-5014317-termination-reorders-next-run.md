# A re-injected termination reordered the inputs of the next run

- **Found by** the simulator: seed 5014317 at commit f703b41a.
- **Symptom.** A termination, a signal-with-start, an update and signals were stranded. The new run got the signals before the update.
- **Cause.** A pass that found a termination held no input any more, not even those after it.
- **Fix.** Only the inputs up to the termination stop waiting. A termination of the next run advances that bound.
- **Test.** `InputAfterStepsTest.terminationEndsOnlyTheWaitsOfEarlierInputs`.
- **Cost.** None.
