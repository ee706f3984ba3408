# `rollback dropped-inputs` forgot the inputs of a deleted run, and looked complete (h-9)

**Found by:** An independent tester (a model). After the run's deletion, the report was empty and had no gap.

**Cause:** A dropped input's row holds its payload, and is freed with the run. Nothing recorded that.

**Fix:** The purge and the reclamation of a tombstone store the time at which they last freed a dropped input. For 30 days the report
then says `INCOMPLETE`, and refers to the rollback records. Keeping the rows would keep payloads that a user has deleted.

**Test:** `LateSignalRetentionTest.reportHasAGapOnceADroppedInputIsFreed`.

**Cost:** One row for each namespace and partition.
