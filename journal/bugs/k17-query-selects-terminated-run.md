# A waiting query selected a terminated run

- **Found by:** a model that read the git log
- **Symptom:** After a termination and a new start of the ID, a query without a run ID went to the terminated run. The case had been taken
  out of its test.
- **Cause:** The query resolved its run once, between the two transitions.
- **Fix:** Until a worker has it, such a query moves to a later run, and travels with that run's workflow task.
- **Test:** `QueryTaskTest`: `waitingQueryMovesToTheRunThatIsCurrentAfterASwitch`, with the restored case, and
  `waitingQueryMovesFromATerminatedRunToTheNextOne`.
- **Cost:** None.
