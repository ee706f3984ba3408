# The record of a very long tail exhausted the heap

- **Found by** a developer (a model), from the code, after [branches-4](branches-4-large-switch.md).
- **Symptom.** 120,000 signals of one workflow ID, with names of 1,000 characters, rolled back. The old site, with a heap of 256 MiB, exited during the switch.
- **Cause.** The switch kept a description of each lost input and step, and stored all in one row. Reports also held every lost execution,
  and compared each lost step with all others of its type: 100,000 local activities kept a reading thread busy for over three minutes, when I stopped it.
- **Fix.** A record ends at 256 KiB. The records of a long tail commit page by page before the switch, in a table that reports read only through the switch's own
  record, so they appear together or not at all. Before format version 3 that happens only beyond 16 MiB, because 0.2.0 would not list them.
  A report stops at 128 MiB of executions of one workflow ID, and says so. The matcher skips steps of the same failover version, which cannot repeat each other.
- **Test.** `StoredWorkScenarioTest.switchDescribesALongTailInBoundedRows`, also with a restart, and `reportsStopAtTheLimitOnExecutions`. With the fix, the run above
  listed 484 records with each signal once, and no node exited. A rollback of 300,000 local activities was listed with heaps of 1 GiB.
- **Rejected.** Records before the switch would report a rollback that may never happen. Records after it need a cursor that purges must wait for.
- **Cost.** Parts whose switch was interrupted stay on disk until records expire. Beyond the limit of reports, step outcomes are `UNKNOWN`. A tail with tens of thousands of
  steps in each of two failover versions is still compared pairwise.
