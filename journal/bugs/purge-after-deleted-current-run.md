# The purge after that of a current run read every retained run

- **Found by** a developer, a model, as an expected failure in `StoredWorkScenarioTest`.
- **Cause.** `OldestRunScan` expected a start at the purge boundary. Once every run of an ID is deleted, the boundary is the last deletion.
- **Fix.** It looks for the start in the next 16 transitions.
- **Test.** `purgeAfterThatOfACurrentRunReadsFewOfTheRetainedRuns`. `purgeHoldsFewOfTheRetainedRuns` had used this bug to force a full scan, and now uses a losing branch, with the same limit.
- **Still open.** One purge reads all run rows when it passes a losing branch, or a run that was deleted while it was current and an older one was retained. The attempt to follow that run's deletion row failed, because the
  run's own purge has removed it. `purgeAcrossARunThatWasDeletedWhileCurrentReadsFewOfTheRetainedRuns` is expected to fail.
- **Cost.** None. **Why the simulator missed it.** It has no invariant on the rows that a purge reads.
