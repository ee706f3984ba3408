# Re-injection delivered a signal before the updates that preceded it (branches-5), open

**Found by:** An independent tester (a model), branches. A cart checked out without the items of two earlier updates.

**Cause:** An admitted update has no event, and its message was sequenced after all events of the workflow task.

**Failed attempt:** 9d85af32 sequenced the update's message before the first later signal. The Python SDK followed that order
live but not on replay, and the workflow stopped with a nondeterminism error (g-1, found by an independent tester, a model).
It is reverted.

**Left to try:** An Admitted event for each re-injected update, or a workflow task for the updates before the later signal is
re-injected.

**Test:** `ReinjectionTest.updateEntersTheHistoryBeforeTheSignalThatFollowedIt` is expected to fail.
