# The wait for the result of a stranded start gets NOT_FOUND

- **Found by:** the runs in `../scale.md`: 1 of 2.56 million workflows, and 421 on an earlier build. It was documented as a limit.
- **Showed as:** a client's wait failed for good, and its workflow later completed.
- **Cause:** reads were exempt from the rule for unknown workflows.
- **Fix:** at the active site, a history read with `wait_new_event` gets `UNAVAILABLE` while a stranded start can still win. A description keeps its `NOT_FOUND`, because programs use it to test for existence.
- **Sibling:** a tester (a model) found that the first fix omitted the wait for a standalone activity. Both now use `ResultWaits`.
- **Test:** `UnknownWorkflowTest.waitForTheResultOfAStrandedStartIsNotRefused`.
- **Cost in availability:** a wait for a workflow that never existed, or is deleted, gets `UNAVAILABLE` while the old site is away.
- **Why the simulator missed it:** the behavior was intended.
