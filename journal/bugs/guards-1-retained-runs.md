# Many retained runs exhausted the heap at every site

- **Found by** an independent tester (a model), guards.
- **Symptom.** After 1,100 runs of 1 MB under one workflow ID, the first purge or rebuild killed the node, and again after each restart.
- **Cause.** Purges, rebuilds and truncations parsed all run rows of the ID into one list.
- **Fix.** `RunRecordScan` reads paced pages, one run at a time. A purge keeps the IDs of deleted and lost runs and of the oldest
  remaining one (`PurgeCandidates`). A rebuild keeps the runs that differ between the two branches, without payloads (`ChangedRuns`).
  A truncation does likewise, and no longer loads all late signals. No row changes, and three sites that release 0.2.0 had crashed restarted with the fix and served the workflow.
- **Tests.** `StoredWorkScenarioTest.purgeHoldsFewOfTheRetainedRuns` and `rebuildHoldsFewOfTheRetainedRuns` count live objects during the scan.
- **Cost.** A rebuild of several runs takes two more reads.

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

## Each purge read all runs

- **Symptom.** One deletion among 300 runs read 300 run rows.
- **Cause.** The rows are keyed by run ID, so only a scan found the oldest run.
- **Fix.** `OldestRunScan` follows the winning branch from the purge boundary, run by run, up to the first that remains. `PurgePlan` decides from those rows as before.
- **Rejected.** An index of runs by their first transition. Existing data would need a backfill.
- **Tests.** `purgeReadsFewOfTheRetainedRuns`, which was expected to fail, and `PurgeOrderScenarioTest`. A temporary build computed both plans in 1,385 purges.
  The boundary differed in 16, in which the full scan kept the old one, and at an equal boundary the new plan freed no row that the full scan kept.
- **Cost.** Each deleted run takes a read of its first transition. A deletion that does not move the boundary gets its own purge.
- **Still open.** A purge reads all run rows, paced and in bounded memory, if it passes a losing branch or a run that was current when it was deleted, or while
  inputs are kept for a site that is behind the log. `purgeAfterThatOfACurrentRunReadsFewOfTheRetainedRuns` is expected to fail.

With these fixes, the reproducer's rollback passed with 11,000 runs of 1 MB and heaps of 1 GiB. So did its retention trigger. After a restart of those nodes
with a retention of 1 s, 3,800 more runs expired in 153 s, until the trial was stopped. No node exited, and resident memory peaked at 1,095 MiB.
