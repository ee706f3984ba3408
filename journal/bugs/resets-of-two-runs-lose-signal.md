# Resets of two different runs lost a signal that no task had handled

- **Found by:** an independent tester (a model), in the review of [an earlier fix](second-reset-loses-waiting-signal.md)
- **Symptom:** A signal went to a reset run. That run and then another were reset before a task had handled it, and the last run lacked it.
- **Cause:** A reset could not tell the copies of handled signals in the open run from those of unhandled ones, so it omitted all copies from another base run.
- **Fix:** The unhandled signals are always the last ones of a reset run. Its origin now stores where they begin, and which run's reset began that
  backlog (`SignalBacklog`). A further reset appends the part of the backlog that its base run does not have.
- **Rejected on paper:** Comparing signals by content, which confuses equal signals. Refusing the reset, which an operator needs most when no task completes.
- **Regression:** An independent tester (a model) found that the first version duplicated or lost a signal if the base was a reset run that had completed a task.
  Its own signals counted as copies. `resetRunHasTheSignalsOfItsBaseAndThenTheOtherUnhandledOnes` compares random resets and tasks with a model.
- **Test:** `ResetBeforeRetryTest.unhandledSignalOutlastsResetsOfTwoRuns`, `unhandledSignalThatEqualsAHandledOneOutlastsResetsOfTwoAttempts`, and
  `resetsOfRandomRunsKeepEachUnhandledSignalOnce`, which also detects duplicates.
- **Cost:** One field in the origin of a reset run, from format version 3. The copies in a run that was reset under an earlier version are handled as before.
