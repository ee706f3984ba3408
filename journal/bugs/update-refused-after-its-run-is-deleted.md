# A call that had applied an update was refused (seed 7100167)

- **Found by** the simulator, in 500 new seeds. `FinalRefusalInvariant` failed.
- **Symptom.** An update completed under replication lag, and its call waited for a second site. Retention, of a few seconds, deleted the run. The call then got `FAILED_PRECONDITION`, which promises no effect.
- **Cause.** The node repeated the call after the wait had timed out. The leader answered as for [a client's repeat of a deleted run's update](clients-9-update-of-deleted-run.md).
- **Fix.** A call whose earlier attempt can have written gets `DATA_LOSS`: the result is gone, and the outcome is not a refusal.
- **Test.** `DeletedUpdateResultTest.callThatHasAppliedTheUpdateIsNotRefused`.
- **Open.** A client's own retry still gets `FAILED_PRECONDITION`, and the Java SDK retries `DATA_LOSS`, so its callers see that. The message names the deletion. Release 0.4.0 documents that code for a repeat,
  so changing it would break programs that follow its manual. `retryIsNotRefused` is the expected failure. The next step is to keep an update's outcome with its ID until the tombstone is reclaimed.
- **Cost.** None.
