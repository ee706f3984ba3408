# With `forward-writes`, a Go client got the result of the previous run

- **Found by:** an independent tester (a model), clients
- **Symptom:** At a standby, `GetWorkflow(id, "").Get` after an acknowledged start returned the earlier run's result in about a third of the calls.
- **Cause:** The Go SDK resolves the run by a description, which the lagging replica served.
- **Fix:** A standby that forwards writes asks the active site for the current run. Unless its own run is that one, or an open predecessor, it waits for that run (`ReplicaReader.describeRun`).
- **Failed attempt:** The first version recognized a reset by the reset time, which the next run lacks, as an independent tester (a model) showed. It now compares the
  request IDs of the start (`descriptionDoesNotNameARunThatAResetHasReplacedByAChain`).
- **Second failed attempt:** It returned the description of the awaited run. At an old site whose branch had lost, that was an earlier, failed run (simulator seed 7244070).
  After the wait, it now describes the replica's current run.
- **Test:** `ForwardedReadCasesTest.descriptionWithoutARunIdNamesTheRunOfAnAcknowledgedStart` and `replicaDescribesAChainThatHasContinuedOrWhoseActiveSiteIsDown`
- **Cost:** A round trip between sites for such a description, and up to 2 s while the active site is down.
- **Remains:** While the active site does not answer, the replica describes the last run that it has, so that reads stay available.
