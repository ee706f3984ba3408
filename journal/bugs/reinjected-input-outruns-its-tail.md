# The winner ran a re-injected update to its end before the rest of the tail had arrived

**Found by:** An independent tester (a model), as a lead: with a live worker, 7 of 94 workflows repeated an activity and closed without up to 120 signals.
In a second run most did. The signals were reported as late, and later updates as dropped.

**Cause:** The update was re-injected when it arrived. Its activity waited for the tail only if the run had already salvaged a step, so it ran again, and
its result closed the run.

**Fix:** A re-injected input also makes the run's activities wait for the tail.

**Test:** `HeldInputScenarioTest.stepOfAnUpdateWaitsForTheRestOfTheTail`.

**Cost:** Those activities start only when their partition has the whole tail, or [stops waiting](k11-wait-for-a-tail.md).
