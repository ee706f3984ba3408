# Dropped inputs from before an upgrade from 0.1.0 were not listed

- **Found by** an independent tester (a model).
- **Symptom.** `rollback list` showed a dropped cancellation, and `rollback dropped-inputs` said that there was none.
- **Cause.** The second report reads index rows that release 0.1.0 did not write, and the backfill omitted them.
- **Fix.** `DroppedInputBackfill` scans each partition's input occurrences once, paced and with a stored cursor. It also runs on stores that 0.2.0 or 0.3.0 has opened.
  No leader of 0.1.0 can drop an input afterwards, because this release does not connect to one.
- **Test.** `DroppedInputBackfillTest`, with and without the rollback record.
- **Failed attempts.** The first fix read rollback records, which expire. The second scanned the input rows, but only a partition with a rollback sequence started it.
