# A batch misses the workflows whose starts are stranded

- **Found by:** an independent tester (a model), in one record. The simulator reproduces it.
- **Cause:** A batch by query lists what its site has, once. A start that arrives from the old site after its page was read is never selected.
- **State:** Open. Two fixes were built and reverted. Each passed the test below, and made two failover cases of `BatchScenarioTest` time out.
  - No step while the lag window is open. No batch then has any effect for as long as a site is down, which is when operators need one.
  - Further passes until the window closes. No batch then completes while a site is down. By reading, such a pass also counts runs again, repeats activity
    operations, and terminates or deletes runs that come to match days later. To prevent that, the index would have to store which starts arrived late.
- **Workaround:** Run the query again when `namespace describe` shows that the window has closed.
- **Test:** `BatchEffectTest.batchSelectsTheRunsWhoseStartsAreStranded`, an expected failure
