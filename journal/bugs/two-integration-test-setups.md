# Two integration tests failed in their setup

- **Found by** the full test run. Neither change touches an assertion.

## `WorkerCacheIT.queryThatIsDelayedAcrossAFailoverLeavesNoLosingStateInTheCache`

- **Symptom.** In both of two runs, no worker answered a query at the new site.
- **Cause.** Since [a query under lag evicts the run](ab-2-query-moves-workflow-time.md), the task that the test's proxy withholds came from the normal
  task queue, and so occupied the Python worker's only poll of that queue. With a second poller, the unchanged test passed.
- **Fix.** One more workflow task caches the run again, so the withheld task is a sticky one, as before.

## `LargeCallsIT.deliversEveryQueuedActivityWithALargeInput`

- **Symptom.** Once, on a busy machine, a start got `RESOURCE_EXHAUSTED` because compactions were behind.
- **Cause.** The setup writes 200 MB without an SDK's retries, and the refusal is a [stated limit](../../docs/limits.md) that depends on the machine's speed.
- **Fix.** The setup repeats a start after that one refusal, for up to a minute.
