# Dropped inputs from before an upgrade from 0.1.0 were not listed

- **Found by** an independent tester (a model).
- **Symptom.** `rollback list` showed a dropped cancellation, and `rollback dropped-inputs` said that there was none.
- **Cause.** The second report reads index rows that release 0.1.0 did not write, and the backfill omitted them.
- **Fix.** `RiskBackfill` also indexes the dropped inputs that rollback records name. It runs again on stores of 0.2.0, and at each change of leader until the deployment has left format version 1.
- **Test.** `DroppedInputBackfillTest`. The finder's script passed.
- **What remains.** An input whose rollback record has expired is not found. Neither is one that a leader of 0.1.0 drops, until its partition has a new leader.
- **Failed attempt.** The backfill scanned the input rows instead of the records. The test's case without a record still failed, and is marked as expected to fail.
  The likely cause is that `PartitionReconciliation` starts no backfill in a partition that shows no earlier rollback.
