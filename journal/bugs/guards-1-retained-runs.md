# Many retained runs exhausted the heap at every site

- **Found by** an independent tester (a model), guards.
- **Symptom.** After 1,100 runs of 1 MB under one workflow ID, the first purge or rebuild killed the node, and again after each restart.
- **Cause.** Purges, rebuilds and truncations parsed all run rows of the ID into one list.
- **Fix.** `RunRecordScan` reads paced pages, one run at a time. A purge keeps the IDs of deleted and lost runs and of the oldest
  remaining one (`PurgeCandidates`). A rebuild keeps the runs that differ between the two branches, without payloads (`ChangedRuns`).
  A truncation does likewise, and no longer loads all late signals. No row changes, and three sites that release 0.2.0 had crashed restarted with the fix and served the workflow.
- **Tests.** `StoredWorkScenarioTest.purgeHoldsFewOfTheRetainedRuns` and `rebuildHoldsFewOfTheRetainedRuns` count live objects during the scan.
- **Cost.** A rebuild of several runs takes two more reads. Each purge still reads all run rows of its ID.
- **Not bounded.** A rebuild commits the index rows of all runs that it adds at once, and those contain the runs' memos.
  `rebuildCommitsTheIndexRowsOfManyRunsInPages` is expected to fail.
