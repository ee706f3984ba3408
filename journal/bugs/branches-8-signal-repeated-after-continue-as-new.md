# A signal between workflows arrived twice if its sender continued as new (branches-8)

**Found by:** An independent tester (a model), branches. The winner got the re-injected cause in its next run, and forwarded
it under another message ID.

**Cause:** A message ID derives from the sender's lineage, which continue-as-new and a reopening change. Counting equal
messages over the whole chain would need unbounded state.

**Failed attempt:** 9d85af32 made each send an input, and gave a lost send's ID to the chain's next equal command. An
independent tester (a model) found that a much later signal took a stale ID and was lost (g-4), and that release 0.2.0
re-injected the new input as a cancellation and corrupted the history (g-2). It is reverted.

**Fix:** Every message between workflows leaves the outbox only once its sender's branch is confirmed (R9), as the messages of a
close already did. A send that rolls back has then reached nobody, so its ID does not matter.

**Test:** `UnconfirmedMessageScenarioTest.signalArrivesOnceIfTheWinnerSendsItInItsNextRun`. It replaces an engine test that delivered a
losing branch's message by itself, which the server no longer does. The original script waits for the delivery while replication is held.

**Cost:** One round trip to the nearest standby for each child start, signal and cancellation, or the replication lag if that is
longer. None is delivered while no standby with a lease receives the log. The tests of orphans need the earlier behavior, which a tail of
0.2.0 still has, so they and a third of the simulator's seeds set `reconciliation.confirm-messages` to `false`.
