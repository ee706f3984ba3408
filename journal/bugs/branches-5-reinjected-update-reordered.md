# Re-injection delivered a signal before the updates that preceded it (branches-5)

**Found by:** An independent tester (a model), branches. A cart checked out without the items of two earlier updates.

**Cause:** An admitted update has no event, and its message was sequenced after all events of the workflow task.

**Failed attempt:** 9d85af32 sequenced the update's message before the first later signal. The Python SDK followed that order
live but not on replay, and the workflow stopped with a nondeterminism error (g-1, found by an independent tester, a model).
It is reverted.

**Rejected on paper:** An Admitted event for each re-injected update. It stays in the history if the validator then rejects the update.

**Fix:** A signal or cancellation stays pending while its run has a re-injected update that no worker has accepted or rejected, and so
do the inputs behind it. The update gets a workflow task of its own, as it had on the losing branch, so no SDK has to order the two.

**Test:** `ReinjectionOrderTest`, and `ReinjectionTest.updateEntersTheHistoryBeforeTheSignalThatFollowedIt`.

**Cost:** One workflow task for each such signal. Without a worker, the reports show the signal as `pending`.

**Regression (k-3):** An independent tester (a model) showed that the pass which followed the update's task raced the worker, so that the run
could close first and the signal became late. The completion of that task now first buffers the held inputs, which blocks a close as for
any signal. `ReinjectionOrderTest.runDoesNotCloseWithoutTheSignalsThatWaitForItsUpdates` shows it. That costs a further commit, and a refused
close gives the next task both the update and the signal.

**Regression (k-5):** A termination behind a held signal waited for a worker too (the same tester). A pass that finds one now holds nothing:
`RepeatedUpdateTest.terminationBehindAnUpdateAndSignalsNeedsNoWorker`.

**Regression (n-1):** The buffered signal also refused a continue-as-new, which reversed the order for the usual entity workflow (found by an
independent tester, a model). Such a completion now buffers nothing, and the held inputs go to the new run, without pacing, before the
worker gets its response: `ReinjectionTest.heldSignalDoesNotPreventTheContinueAsNewThatFollowsItsUpdate`.

The buffering before each completion has since been [removed](n-4-held-signal-after-a-failback.md).
