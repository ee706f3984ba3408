# A call that had applied an update was refused (seed 7100167)

- **Found by** the simulator, in 500 new seeds. `FinalRefusalInvariant` failed.
- **Symptom.** An update completed under replication lag, and its call waited for a second site. Retention, of a few seconds, deleted the run. The call then got `FAILED_PRECONDITION`, which promises no effect.
- **Cause.** The node repeated the call after the wait had timed out. The leader answered as for [a client's repeat of a deleted run's update](clients-9-update-of-deleted-run.md).
- **First fix.** A call whose earlier attempt can have written got `DATA_LOSS`. A client's own retry still got `FAILED_PRECONDITION`, as the manual of release 0.4.0 said.
- **Siblings.** These also denied an applied update:
  - A retry that named a deleted run other than the first got `NOT_FOUND`. The tombstone has the update under the first run's ID, and nothing maps a deleted run to its chain.
  - A poll for the result got `NOT_FOUND`. SDKs report that as the error of the update.
  - A retry that named a deleted run got `FAILED_PRECONDITION` if a run with the update ID could have taken the update over from it.
- **Fix.** All of them get `DATA_LOSS`. For a deleted run of an unknown chain, they are matched by their update ID.
- **Test.** `DeletedUpdateResultTest`. `FinalRefusalInvariant` no longer exempts an update whose run is deleted, which is why the simulator had missed the retries.
- **Cost.** The error code changes, and SDKs repeat the call before they report it. A request that names an unknown run can get `DATA_LOSS` instead of `NOT_FOUND` if the workflow has had its update.

## A deletion during the call (seeds 4200140 and 4200413)

- **Found by** the simulator, once the exemption was gone.
- **Symptom.** The retry of an applied update-with-start got `NOT_FOUND`.
- **Cause.** The leader found the update in the current run, which had just been terminated. The deletion committed before the wait read that run. An update and a poll looked the update up again after such an error, but an update-with-start did not.
- **Siblings.**
  - The update was in an earlier run, which was deleted between two reads. Only the first read reported `DATA_LOSS`.
  - A poll that named a deleted later run of a replaced chain got `NOT_FOUND`, because only the last chain was searched.
  - So did a retry, if a later chain had an equal update, because only the last acceptance was examined.
- **Fix.** In all three calls, a wait that misses its run passes `UpdateHandlers.checkMissingRun`, which asks the request table. An admitted call knows its chain, and a poll or retry that names a deleted run searches all chains. A wait that began at an entry of the table reports `DATA_LOSS` whichever read fails.
- **Test.** `UpdateDeletionRaceTest` sends each kind of retry at 81 offsets from the deletion. `DeletedUpdateResultTest` has the poll.
- **Cost.** A poll that names an unknown run makes one seek for each chain of the workflow ID that has taken an update, as such a retry already did. Such a retry is no longer compared by name and arguments.
- **Wrong guess.** That the deletion of an open run alone would reproduce the seeds. It did so at no offset. The test needs a separate termination, sent together with the deletion.
- **Why the tests missed it.** They sent the retry 30 s after the deletion.

## Options

| Answer | Verdict |
| --- | --- |
| Keep the outcome until the tombstone is reclaimed | Rejected. A tombstone has no payloads, so a deletion would no longer erase an update's result. It would also keep up to 2,000 results per run for another 24 hours, and could not answer for runs that are already purged |
| A completed update with a failure that names the deletion | Rejected. SDKs do not retry it, but they raise it as they raise a validator's rejection: `WorkflowUpdateFailedError` in Python, `WorkflowUpdateException` in Java. The manual says that a rejection has no effect, and a program that catches it would compensate or resend an update that has succeeded |
| A status code that SDKs do not retry | None fits. `NOT_FOUND`, `ALREADY_EXISTS`, `INVALID_ARGUMENT` and `FAILED_PRECONDITION` promise no effect, and `PERMISSION_DENIED`, `UNAUTHENTICATED` and `UNIMPLEMENTED` imply it |
| `DATA_LOSS` | Chosen. It is true, and no program mistakes it for a refusal. On real processes, the Python SDK reported it as an `RPCError` after 6 to 10 s. The Java SDK reported it as a `WorkflowServiceException` after 65 s |
