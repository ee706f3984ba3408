# A signal between workflows arrived twice if its sender continued as new (branches-8)

**Found by:** An independent tester (a model), branches. The winner got the re-injected cause in its next run, and forwarded
it under another message ID.

**Cause:** A message ID derives from the sender's lineage, which continue-as-new and a reopening change. Counting equal
messages over the whole chain would need unbounded state.

**Fix:** Sending a signal is an input of the sender. If only a losing branch has it, the winner's chain keeps its ID and
fingerprint, up to 2,000, and the next equal command takes that ID.

**Test:** `BetweenWorkflowsTest.deliversASignalOnceWhenOnlyOneBranchOfItsSenderContinuesAsNew`.

**Cost:** One index row for each signal that a workflow sends, and one entry in the rollback record for each lost one. A
winner that sends the signal in another run before the lost send has reached its site still repeats it.
