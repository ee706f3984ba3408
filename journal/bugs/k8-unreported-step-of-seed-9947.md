# Seed 9947 found a repeated step that no report listed (K8)

**Found by:** The simulator, under release 0.2.0.

**Cause:** The invariant was wrong. A worker's failure report was stored and the step was retried, which is no repetition.
The simulation never observed the end of that call, and the invariant learned of failures only from calls that had ended.

**Fix:** `RepeatedStepInvariant` also takes a worker's failure from the transition that stores it.

**Test:** Seed 9947 fails on release 0.2.0, and passes there with this change alone. Later changes alter the course of every
seed.

**Cost:** None.
