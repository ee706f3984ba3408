# A batch skipped a workflow that continued as new

- **Found by:** a model, in the review of the fix of features-1
- **Symptom:** A batch of 12 workflows at one per second signaled 4, and completed.
- **Cause:** The successor's start time is after the batch's cutoff, and the earlier run no longer matches or is closed.
- **Fix:** `ChainLister` lists a chain at the sort key of the run that was open at the cutoff, and evaluates the query on the chain's open run. A
  query that can match open runs pages by start time, whatever its `ORDER BY` (format version 3).
- **Rejected on paper:** One query with `OR` loses the index of a selective condition. A second pass over the newer runs cannot tell which
  chains the first has served, and need not end.
- **Test:** `BatchScenarioTest.batchSignalsAWorkflowThatContinuesAsNewBeforeItsPage`
- **Cost:** Up to two more scans for each page, and one more step for each 100 runs that close ahead of the cursor.
