# The delivery of a late signal undoes a termination

- **Found by:** a tester who followed the manual (a model), as user-4.
- **Showed as:** `rollback deliver-signal` reset a run that had been terminated after the signal. The workflow captured its payment.
- **Cause:** only re-injection read the stop marker. The list of late signals does not say why a signal is late, so the operator could not know.
- **Fix:** the delivery is refused if no run is open and a stop marker followed the signal. An operator who means to undo the stop passes `--override-stop`.
- **Options:** a warning would be printed after the reset. A refusal without an override was built first. It left no way to deliver to a run that was terminated during its start delay, which cannot be reset.
- **Test:** `StrandedLateSignalTest.deliveryDoesNotUndoATermination`.
- **Cost:** a script that delivers signals to stopped workflows needs the option.
- **Why the simulator missed it:** its workloads delivered no late signal.
