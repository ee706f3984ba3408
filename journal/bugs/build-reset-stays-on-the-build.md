# A reset by build ID reported success, and left the run on the faulty build

- **Found by** an independent tester (a model), clients.
- **Symptom.** A pinned workflow had continued as new on the faulty build. Its first run there was deleted, or over 100 runs back. The batch counted its reset as completed, and the new run was pinned to the same build.
- **Cause.** The search for the build's first task ends at a deleted run and at its limit. It took the oldest run that it had read, which had inherited the pin.
- **Fix.** Such a reset fails, and `workflow batch-failures` names the remedy, a versioning override.
- **Options.** Dropping the inherited pin would move the run to a build that never ran its predecessors, unasked.
- **Test.** `VersionRoutingTest.batchResetFailsForARunThatWouldStayPinnedToTheBuild`.
- **Why the simulator missed it.** Its random runs have no pinned workers.
- **Cost.** One more read of a history's first event per reset by build ID.
