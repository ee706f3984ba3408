# The scrubber reported a torn page that the log was about to rewrite

- **Found by** simulator seed 4002158 at d5a50784.
- **Symptom.** Seven seconds after a power cut, a replica without a leader logged a corrupt page, and asked its peers for it. No client can read such a page, because a session opens only after the log is applied.
- **Cause.** Pages can be ahead of the rows. The rows were at entry 566, and the power cut had torn a page of entry 576. A start replays pages only up to the applied entry.
- **Fix.** The scrubber waits until the replica has applied the log with which it started.
- **Test.** `PageFaultTest.scrubberWaitsUntilTheRecoveredLogIsApplied`.
