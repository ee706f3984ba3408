# The wait for the result of a stranded start gets NOT_FOUND

- **Found by:** the runs in `../scale.md`: 1 of 2.56 million workflows, and 421 on an earlier build. It was documented as a limit.
- **Showed as:** a client's wait failed for good, and its workflow later completed.
- **Cause:** reads were exempt from the rule for unknown workflows.
- **Fix:** at the active site, a history read with `wait_new_event` gets `UNAVAILABLE` while a stranded start can still win. A description keeps its `NOT_FOUND`, because programs use it to test for existence.
- **Sibling:** a tester (a model) found that the first fix omitted the wait for a standalone activity. Both now use `ResultWaits`.
- **Test:** `UnknownWorkflowTest.waitForTheResultOfAStrandedStartIsNotRefused`.
- **Cost in availability:** a wait for a workflow that never existed, or is deleted, gets `UNAVAILABLE` while the old site is away.
- **Why the simulator missed it:** the behavior was intended.

## The fix was incomplete

- **Found by** a tester (a model). With `forward-writes`, 17 of 20 waits at the other two sites still failed with `NOT_FOUND`, and their workflows then completed.
- **Causes.** A forwarding site asked the active site by a description, whose `NOT_FOUND` ended the wait. So did a wait without a run ID, at any site. And `ResultWaits` skipped its check for a call that arrived before the activation had ended.
- **Fix.** After a description's `NOT_FOUND`, `ReplicaReader` sends a wait for the first event, and returns its refusal. `ResultWaits` awaits the activation. A standby that does not forward still answers for its own replica.
- **Test.** `ForwardedResultWaitTest.waitForTheResultOfAStrandedStartNeverGetsNotFound`, which sends a wait every 100 ms through a failover. All four cases failed before.
- **Cost.** One more round trip before a forwarded wait gets `NOT_FOUND`.
