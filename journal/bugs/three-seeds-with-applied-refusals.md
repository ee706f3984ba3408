# Three seeds apply a refused request

- **Found by:** the simulator, in 6,000 new seeds at 0f843d5b. `FinalRefusalInvariant` failed in each.

## Seed 91003404: a start is forgotten after two deletions

- **Showed as:** the only call of a start got `ALREADY_EXISTS`, and its run had started.
- **Cause:** the calling node was paused for 6.6 s after the commit, and then repeated the call. Meanwhile the run had been deleted, and so had the next.
  `StartIndex` wrote no entry for a replaced chain that had no stored run, so the request was unknown. Without an open run, it would have started a second one.
- **Fix:** every replaced chain gets its entry, which expires with the other IDs of deleted runs.
- **Options:** answering `UNAVAILABLE` after an internal retry only moves the wrong answer to the SDK's retry.
- **Test:** `RetryAfterDeletionsTest.startWhoseOnlyRunIsDeletedStartsNoSecondRun`.
- **Cost:** one row when a workflow ID is reused after its deletion.

## Seeds 91002542 and 91003826: the checker did not know an attempt

- **Showed as:** an update was applied, although standby sites had refused all its recorded attempts.
- **Cause:** a further attempt had reached the active site, whose reply a cut link had dropped. It was still within its timeout of 15 s when the final check ran, 11.8 and 11.6 s later.
  The invariants learn of an attempt only when it ends. The server had given no wrong answer.
- **Fix:** a seed waits for the end of all writes before its final check. No invariant changed.
