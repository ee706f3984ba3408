# Many retained runs exhausted the heap at every site

- **Found by** an independent tester (a model), guards.
- **Symptom.** After 1,100 runs of 1 MB under one workflow ID, the first purge or rebuild killed the node, and again after each restart.
- **Cause.** Purges, rebuilds and truncations parsed all run rows of the ID into one list.
- **Fix.** `RunRecordScan` reads paced pages, one run at a time. A purge keeps the IDs of deleted and lost runs and of the oldest
  remaining one (`PurgeCandidates`). A rebuild keeps the runs that differ between the two branches, without payloads (`ChangedRuns`).
  A truncation does likewise, and no longer loads all late signals. No row changes, and three sites that release 0.2.0 had crashed restarted with the fix and served the workflow.
- **Tests.** `StoredWorkScenarioTest.purgeHoldsFewOfTheRetainedRuns` and `rebuildHoldsFewOfTheRetainedRuns` count live objects during the scan.
- **Cost.** A rebuild of several runs takes two more reads. Each purge still reads all run rows of its ID.

## A rebuild that changes many runs

- **Symptom.** A rebuild held and committed the index rows of all runs that it added or removed at once, and those contain memos and search attributes.
- **Fix.** Beyond 4 MiB of index rows, a rebuild commits its state so far and stays blocked. `IndexUpdater` then changes the rows of the earlier runs in
  pages, each with a cursor in the head. Before format version 3 the threshold is 64 MiB, because an earlier release ignores the cursor.
- **Tests.** `rebuildCommitsTheIndexRowsOfManyRunsInPages`, also with a restart between the pages. 150 simulator seeds passed with a threshold of 1 byte.
- **Cost.** Such a rebuild reads the run rows twice. Until it ends, lists show some of that workflow ID's runs as on the earlier branch.

## Purges that fell behind

- **Symptom.** Each deletion caused its own purge, and each purge read all run rows of the workflow ID: 30,147 rows for 100 deletions among 300 runs.
  A workflow ID that ended runs faster than that scan took delayed the partition's other purges without a bound.
- **Fix.** A purge serves all deletions that have settled, and removes their requests.
- **Test.** `deletionsThatHaveSettledShareOnePurge`.
- **Still open.** One purge still reads all run rows, paced and in bounded memory. `purgeReadsFewOfTheRetainedRuns` is expected to fail. The rows are keyed by run ID,
  so nothing else finds the oldest run.

With these fixes, the reproducer's rollback passed with 11,000 runs of 1 MB and heaps of 1 GiB. Its retention trigger was not run at that size.
