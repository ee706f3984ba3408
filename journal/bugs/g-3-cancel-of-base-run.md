# A cancellation of a closed run canceled the run that a reset had made of it (g-3, g-7)

**Found by:** An independent tester (a model), in the review of the fix of branches-9.

**Cause:** The record was bound to its run only if that run had continued as new.

**Fix:** It is bound to the run whenever the request names a run and no chain. It is written only from format version 3 on,
because earlier releases ignore that binding.

**Test:** `ReinjectionTest.cancelThatNamedTheBaseRunOfAResetSparesTheNewRun`.

**Cost:** Until the upgrade is complete, a cancellation of a closed run has no record.
