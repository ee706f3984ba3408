# Re-injection delivered a signal before the updates that preceded it (branches-5)

**Found by:** An independent tester (a model), branches. A cart checked out without the items of two earlier updates.

**Cause:** An admitted update has no event, and its message was sequenced after all events of the workflow task.

**Fix:** The message of a re-injected update names the event before the first later signal or cancellation. An Admitted event
was rejected on paper: it would stay in the history if the validator refuses the update.

**Test:** `ReinjectionTest.sequencesAnUpdateBetweenTheSignalsThatSurroundedIt`.

**Cost:** None.
