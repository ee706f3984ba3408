# Retention did not return to a workflow that a new start had made known

- **Found by** a model, from the code. Shown in the simulator.
- **Symptom.** After a forced failover, retention passes the runs of [unknown workflows](write-to-an-unknown-workflow.md). If the workflow ID was then started again, its expired runs stayed until the failed site returned.
- **Cause.** `RunExpiry` returned to the passed rows only when the lag window closed.
- **Fix.** A transition that makes a workflow known also schedules a return, at most once in 10 minutes. A list of the passed rows by workflow would have no bound.
- **Test.** `UnknownWorkflowTest.retentionReturnsToAWorkflowThatANewStartHasMadeKnown` failed before.
- **Why the simulator missed it.** Every lag window closes before it checks the deletions.
- **Cost.** While a lag window is open and IDs are reused, the passed workflows are loaded again every 10 minutes, as background work.
