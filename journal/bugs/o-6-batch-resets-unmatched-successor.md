# A batch reset terminated an open successor that did not match its query

- **Found by:** an independent tester (a model), without a fault
- **Cause:** The closed predecessor still matched, and the reset of a closed run replaces the open one.
- **Fix:** A reset skips a run that has closed since the batch began if its workflow ID has another open run.
- **Test:** `BatchEffectTest.resetSparesASuccessorThatDoesNotMatch`
- **Cost:** Up to two descriptions for each closed run that a reset's query selects.
