# Timers wait after a move from a site whose clock is ahead (clocks-3, open)

- **Found by** an independent tester (a model), on real processes with a shifted wall clock.
- **Symptom.** East is one hour ahead and writes to a workflow. At central, that workflow's new timers, timeouts and retries do not elapse for an hour. Neither does a schedule act.
- **Cause.** Workflow time never decreases along a branch, so `Decision` starts from the last timestamp. Deadlines are in workflow time, and `TimerService` compares them with the wall clock.
- **Not fixed, and no fix was tried.** There are two candidates:
  - Let workflow time decrease. That is one line, but it ends a rule that `WellFormedHistoryInvariant` checks, and `LostEffects` and retention compare transitions' times.
  - Store with each transition how far it is ahead of the wall clock, and index deadlines without that lead. It needs a format addition, and matching and schedules must use the wall clock.
- **Test.** `ClockStepTest.timerFiresOnTimeAfterAMoveFromASiteWhoseClockIsAhead`, expected to fail.
