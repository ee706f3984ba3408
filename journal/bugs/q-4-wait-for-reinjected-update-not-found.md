# The wait for a re-injected update got `NOT_FOUND` for good (q-4)

**Found by:** An independent tester (a model). The update had completed in a run that a reopening, a reset or a retried start had begun.

**Cause:** The wait looked up only the input ID that the current run would give the update. A re-injected update keeps the ID from its first run.

**Fix:** `ReinjectedUpdateLookup` tries the IDs of the chain's earlier origins, and that of the run which the request names.

**Also fixed:** A later run did not recognize the repeat of such an update, if its first run was a lost start or reset. Its acceptance now also records the chain's own ID
(`ReinjectionTest.chainKnowsAnUpdateThatItTookFromItsLostStart`).

**Test:** `HeldInputScenarioTest.waitFindsAnUpdateThatAnotherRunHasTaken`.

**Cost:** None.
