# A re-injected update or cancellation overtook a timer

- **Found by** an independent tester (a model), as the rest of [s-1](s-1-update-overtakes-salvaged-results.md).
- **Symptom.** An order slept between two payment steps, and then accepted the update `ship`. On the winner the update arrived during the sleep, and its validator rejected it.
- **Cause.** An input waited only for workflow tasks. No row says which timers had fired, and a wait for any other timer can be the timeout of that same input.
- **Fix.** Before it re-injects an update or cancellation into a run that has a task or a timer, the leader reads both branches from the fork (`LostTimerScan`). The input waits for
  each timer that a task of the losing branch had handled before it, for the task that handles it, and for the tasks that can start it (`LostTimerWait`).
  The wait ends at the first timer that the winner starts or ends differently. Nothing is stored.
- **Also fixed.** An input stayed pending for good, with those behind it, if a replicated transition ended the task that it awaited at the active site.
  Only the site's own decisions started another pass. `InputAfterStepsTest.cancelIsReleasedIfAReplicatedTransitionEndsTheAwaitedTask` shows it.
- **Test.** `InputAfterStepsTest`.
- **Cost.** The input, and those behind it, wait for at most the time that those timers took on the losing branch. Each such input reads the tail up to itself, in each pass:
  1,500 stranded updates took 75 s instead of 50 s (one run each, on a shared machine).
- **Regression (ad-3),** found by an independent tester (a model). An input waited for the timers of a polling loop while its own deadline, another timer, fired.
  Nothing waits now while the run has a timer that the losing branch had not handled, or for one within a minute of the run's timeout:
  `inputDoesNotWaitForATimerWhileItsDeadlineIsPending` and `updateDoesNotWaitForATimerShortlyBeforeTheRunTimesOut`.
- **Regression (ag-1),** found by another independent tester (a model). Activities beside a timer loop went on during the wait, so 12 new steps ran after an acknowledged cancellation.
  Nothing waits now while the run has a pending activity, child or request, or after a marker: `cancelDoesNotWaitForATimerWhileTheWinnerRunsOtherSteps`.
- **Remains.** In those cases the input still overtakes the timer, and so it does if a duration differs between the branches, as for a sleep until a fixed time.
  The server cannot see a deadline that workflow code compares with the clock, or that another workflow keeps. The wait can use up such a deadline, as a later tail would.
  A run that began on the losing branch has another ID on the winner, and is not compared (ad-4, found by the same tester). `InputAfterStepsTest` has expected failures for that and for a second timer.
- **Attempt for signals, not merged.** A signal waited for lost steps as an update does, but at most 2 s for each workflow task, so that it needed no worker. The engine's tests and the reconciliation
  scenarios passed. But every such signal then costs a workflow task, and can miss a deadline as in ad-3, and the change was not measured on a large rollback or run on real processes.
  `InputAfterStepsTest.signalFollowsTheTaskOfTheLastResult` is an expected failure.
