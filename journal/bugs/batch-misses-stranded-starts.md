# A batch misses the workflows whose starts are stranded

- **Found by:** an independent tester (a model), in one record. The simulator reproduces it.
- **Cause:** A batch by query lists what its site has, once. A start that arrives from the old site after its page was read is never selected.
- **State:** Open. Both fixes were considered on paper only. Waiting for the lag window would stop every batch by query while a site is down, against the
  documented continuation at the new site. A second pass needs to tell, for each run, whether its start was in the window. Otherwise it repeats activity
  operations, and selects runs that have come to match days later.
- **Test:** `BatchEffectTest.batchSelectsTheRunsWhoseStartsAreStranded`, an expected failure
