# The global leader used a wrong clock before its first comparison

- **Found by** a model, from the code of [the median clock](clocks-3-timers-wait-for-a-future-timestamp.md). Shown in the simulator.
- **Symptom.** A node started with a clock that was 31 days behind, lost its first readings of the other clocks, and was elected. A shorter retention got a grace period that had already ended, and runs were deleted at once.
- **Cause.** Only partition leaders waited for the comparison. The global leader also dates failovers, and the versions after a restore.
- **Fix.** It waits in the same way: for the first majority of clocks, or 2 s. A node that has no majority by then is the known issue of that entry.
- **Nobody learned of a corrected clock,** although a second wrong one ends the protection. A node now logs the start and the end of a correction, and exports `anabranch_clock_correction_seconds`, which has an alert.
- **Tests.** `WrongClockRetentionTest.gracePeriodDoesNotBeginOnAClockThatIsBehindAtItsStart` failed before. `ClockStepTest.correctionIsLoggedAndMeasuredAtTheWrongNodeOnly`.
- **Why the simulator missed it.** No random run shortens the retention, and the comparison usually ends long before an election.
- **Cost.** If a site is down and the other two clocks disagree, a starting global leader waits up to 2 s.
  A failover does not, because a running node has compared its clock. With the global leader at the dead site, the first write came after 6.62 s before and after the fix (means of 16 simulated runs).
- **A test that this exposed.** `MemoryBudgetScenarioTest.logsOfAllPartitionsShareOneWindow` timed out in its setup, which waited for a held read on each of two loops. The link's initial window admits four reads, and
  with the shifted random numbers all four were on one loop. The setup now waits for the first read, and later cancels a hold that has got none. The assertion is unchanged.
