# A signal between workflows arrived twice if its sender continued as new (branches-8), open

**Found by:** An independent tester (a model), branches. The winner got the re-injected cause in its next run, and forwarded
it under another message ID.

**Cause:** A message ID derives from the sender's lineage, which continue-as-new and a reopening change. Counting equal
messages over the whole chain would need unbounded state.

**Failed attempt:** 9d85af32 made each send an input, and gave a lost send's ID to the chain's next equal command. An
independent tester (a model) found that a much later signal took a stale ID and was lost (g-4), and that release 0.2.0
re-injected the new input as a cancellation and corrupted the history (g-2). It is reverted.

**Left to try:** The same, gated on the format version, with entries that last only for the workflow task that handles the
re-injected inputs.

**Test:** `BetweenWorkflowsTest.deliversASignalOnceWhenTheWinnerSendsItInItsNextRun` is expected to fail.
