# The retry of a termination or an activity's pause got `NOT_FOUND`

- **Found by** a model that reviewed the known issues.
- **Symptom.** Under replication lag, a termination or deletion takes effect and fails with `UNAVAILABLE`. The SDK's retry gets `NOT_FOUND`, which promises that the request had no effect.
  This needs no lost response, so it is more likely here than on Temporal.
- **Cause.** Such a request has no ID. [The argument against a fix](../limits-of-the-design.md#an-sdk-repeats-a-termination) was that two equal calls must not both succeed. It overlooked that the leader knows when none has.
- **Fix.** `UnacknowledgedStops` remembers the hash of a stop whose handler succeeded, and whose call then failed or outlasted its timeout. The next equal request that would get `NOT_FOUND` succeeds instead.
- **A regression of that fix,** found by an independent tester (a model). The entry had no run, so an equal termination by workflow ID got OK after a later run had completed by its own code.
  It now succeeds only if the last run's close is that termination (`terminationOfALaterCompletedRunIsNoRetry`).
  That check then refused a true retry that names an earlier chain, as a further tester (a model) found (`retryThatNamesItsChainSucceedsAfterALaterStart`). A retry that names neither run nor chain still gets `NOT_FOUND` once the run is deleted.
- **A sibling.** `PauseActivityRequest` has a request ID, which the server ignored. Its retry got `NOT_FOUND`, or paused the next activity with that ID or type. It is now a key of the request table.
- **Tests.** `RetriedTerminationTest`, and `RetriedActivityReportTest.repeatedPauseWithARequestIdSucceedsAndSparesTheNextActivity`.
- **Cost.** One hash per termination or deletion, and at most 4,096 entries in a leader's memory. The receipt of a pause has another key, which a site of release 0.4.0 stores and does not look up.
- **Why the simulator missed it.** `FinalRefusalInvariant` exempts the retries of requests without an ID.

## Open: a cancelled call

An independent tester (a model) got `NOT_FOUND` for the retry after `curl --max-time`, after a cancelled gRPC call, and once after a short deadline at a forwarding site.
The leader knows only the call's timeout, so it counts a success that nobody receives as acknowledged. `retrySucceedsAfterACancelledAttempt` is the expected failure.

Three fixes were designed, and none was built:

| Design | Why it is not exact |
| --- | --- |
| The calling node tells the leader of the cancellation | The retry waits for the same confirmation as the first attempt, so its refusal can leave before that message arrives |
| An equal request succeeds if it arrives while the first one waits | Two concurrent callers both succeed. A retry that arrives later is still refused |
| The leader keeps the success until the calling node has probed its client and asked again | A change of leader between both calls refuses a stop that succeeds today, or applies it to a later run |

An exact fix combines the first with a receipt for each delivered success, for which an equal request's refusal must wait. A lost response would remain.

## What has no fix

The Java SDK's `GrpcSyncRetryer` runs the same function again, and adds no attempt number. Go adds a header and Python does not, as [a mock server showed](update-retried-in-another-chain.md#a-second-attempt).
The messages of a termination, a deletion, an unpause, a reset of an activity, a change of its options and a report by activity ID have no field that differs between two calls.

| The server has | Execution 1 | Execution 2 |
| --- | --- | --- |
| Sent OK, or changed its leader after the write | The response was lost. The equal request is a retry, and needs OK | It arrived. The equal request is a second caller's, and needs `NOT_FOUND` |
| Failed the call, and a later run is open | The equal request is the retry, and must spare that run | The caller gave up, and now terminates that run |
| Saved a report by ID, and the next activity has that ID | The equal report is a retry, and must complete nothing | It is the next approval, and must complete that activity |

The remembered failure does not help in the last two rows: both executions have it, and a success without an effect would be worse than today's answer.
`retrySucceedsAfterALostResponse`, `retrySparesALaterRun` and `repeatedResultByIdCompletesNoOtherActivity` are the expected failures.
