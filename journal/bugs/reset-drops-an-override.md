# A reset dropped the override of a retry or of an earlier reset

- **Found by:** a tester (a model).
- **Showed as:** an operator pinned a reset run or a retry to a good build. A reset of the first run returned the workflow to the faulty build.
- **Cause:** a reset reapplies the override changes of the base run and of the runs that continued from it. Of other runs it takes only unhandled events.
- **Fix:** after the reapplied events, the reset run gets the override of the chain's current run, if that differs. The absence of an override counts only where it would have been
  inherited: a pinned one on the same task queue, and an automatic upgrade in a reset run of the same base. A one-time override ends by itself.
- **Options:** collecting the events of every later run misses the runs that a reset does not read, which are those of earlier resets and retries beyond the 200th. The current run's state needs no read.
- **Tests:** `VersionRoutingTest.overrideSurvivesASecondResetOfTheFirstRun` and `resetKeepsTheChangeOfAnOverrideInARetry`.
- **Cost:** one more event in such a reset run. A chain that lost a pinned override by continuing on another task queue, and then returned to the first, is reset without it.
- **Why the simulator missed it:** no invariant covers overrides.
