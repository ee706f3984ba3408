# A branch repair accepted an empty answer (leads-5)

**Found by:** An independent tester (a model), leads. After `declare-lost`, a signal that two sites had stored stayed pending at a standby.

**Cause:** A snapshot brings the IDs of the inputs before a purge boundary, but not their transitions. A site that had caught up by
snapshot answered the repair with an empty page, and nobody asked the site that had the signal.

**Fix:** A page says when its site lacks such inputs. `BranchRepair` then waits for the sites that have not answered.

**Test:** `RetentionCasesTest.branchRepairWaitsForTheOnlySiteThatHasAKeptInput`.

**Cost:** The repair waits until a silent site returns or is retired.
