# One wrong wall clock stalled timers, or shortened retention (clocks-3)

- **Found by** an independent tester (a model), on real processes with a shifted wall clock. A model found the clock that is behind during the fix of [clocks-2](one-clock-expires-data.md).
- **Symptoms.** East is one hour ahead and writes to a workflow. At central, that workflow's new timers, timeouts and retries do not elapse for an hour. Neither does a schedule act.
  A run that closes on a clock that is 31 days behind is deleted once the clock is corrected. So is a tombstone, after which the retry of a start runs again.
- **Cause.** One machine's reading became a permanent timestamp. Workflow time never decreases along a branch, and retention counts from the close time.
- **Fix.** The runtime's `CorrectedClock` returns the median of the machine's wall clock and its witnesses' while they differ by over 2 s, so no caller has changed. `WitnessedClock` already read those clocks.
  - The witnesses are extrapolated with the boot-time clock, so a step is corrected at once. It also starts a poll, because a paused virtual machine or a step of all clocks looks the same.
  - With an even number of clocks, the time until now is one more. At a node's start, a node of its own site is.
  - A partition opens only after the node's first comparison, or 2 s.
  - Leases keep the machine's own clock, whose step can be the only sign of a suspension.
- **Options.**

  | Option | Result |
  | --- | --- |
  | Let workflow time decrease | Ends a rule that `LostEffects`, retention and workflow code rely on, and does nothing for a clock that is behind |
  | Store each transition's lead over the wall clock | A format addition, and again only for a clock that is ahead |
  | Always use the median | Every timestamp gets the error of a round trip between sites, although NTP is better |
  | Let the witnesses' readings expire | A site whose clocks are all wrong would return to them during a cut, and write with them when it ends |

- **Remainder.** Without a majority of right clocks nothing is corrected. For a single node no fix is possible: a start on a clock that is 31 days behind, a close, and a restart on the right clock leave the same
  disk and readings as 31 days of downtime, after which the run must expire. `WrongClockRetentionTest.onlyClockThatIsBehindDeletesNothing` is expected to fail. Timestamps that an earlier release wrote stay as they are.
- **Tests.** `ClockStepTest.timerFiresOnTimeAfterAMoveFromASiteWhoseClockIsAhead` and `WrongClockRetentionTest.clockThatIsBehindDeletesNothing` were expected to fail. The second now has eight layouts, half of them with a
  start on the wrong clock. `retryOfADeletedStartIsRecognizedAfterAClockWasBehind` covers tombstones.
- **Why the simulator missed it.** At the end of a run it moves all clocks to the latest time that any has shown, and no invariant bounds the time of a deletion.
- **Cost.** One reading of the boot-time clock per reading of the wall clock. Four calls a second to each witness until another site has answered, for at most 10 minutes. No format changes.
