# A task overtook the eviction of a worker's cache, and a local activity ran twice

- **Found by:** `WorkerCacheIT` on a loaded machine, which was then loosened (W3)
- **Cause:** The history request of a gap task counted as the confirmation, and got an error. Core evicts the run when that error arrives. If the
  real task had arrived first, the worker dropped it, and it timed out.
- **Fix:** The request gets one event. The worker finds the gap after it, evicts the run and fails the task, as it does for a cached run. Only
  that failure confirms an eviction, so the delay of 20 ms is gone.
- **Test:** `WorkerCacheIT.realTaskDoesNotOvertakeTheHistoryOfAnEvictionTask`. `workersNeverUseTheirCachesOfALosingBranch` again requires exactly
  one execution. `StableHistoryInvariant` skips the history of an eviction task.
- **Cost:** One more call of an old Core worker for each eviction.
