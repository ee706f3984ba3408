# A standby serves a run from the archive, and then its own incomplete copy

**Open.** It breaks [promise 2](../../docs/guarantees.md#2-one-open-run-and-a-stable-order): a later read at one site ends before an earlier one. No data is lost, and the archive's answer is the run's final one.

- **Found by** the simulator: seed 4206246 at d31ec17b fails `StableHistoryInvariant`. The standby east described a run as terminated with 19 events, while it stored the first 9.
- **Symptom.** A standby lags by a whole run, from its start to its upload. A read by run ID there returns the closed run. While the standby catches up, the same read returns the run as open, with fewer events, until the close arrives.
  The test shows it for a description, with 11 events and then 3. History reads use the same fallback, but no test shows them. It has not been reproduced on real processes.
- **Cause.** `ArchiveFallback` reads the archive after each `NOT_FOUND`, which does not distinguish a deleted run from one that has not arrived. The site does not record that it has served the run, and prefers its own copy once it has the start.
- **Attempt, reverted.** `ArchiveReader.readRun` returned `UNAVAILABLE` if the close was beyond the partition's watermark and no later version had activated. That removes the first read, and the 63 existing archive cases that were run passed.
  But a last surviving site then refused the archived runs that it had not received, although the archive has their only reachable copy. `lastSiteReadsAnArchivedRunThatItHasNotReceived` failed.
- **Not tried.**
  - Refusing only while another site is reachable. An isolated standby cannot tell that it is not the last site, so the bug would remain after a network partition.
  - Searching the archive for each read of an open run at a standby. Those reads would then fail with the object store.
  - Committing the ID of the served close in the partition before the answer, and reading that run from the archive until the watermark reaches it. This should keep both properties. It needs a new stored row, and a check in each read, also by workflow ID and in lists.
- **Tests.** `LaggingStandbyArchiveTest.laterDescriptionDoesNotEndBeforeAnEarlierOne` is marked `@ExpectedToFail`. The other case of that class passes, and a fix must keep it passing.
- **Why the random checks missed it.** `StableHistoryInvariant` accepts an answer from the archive at a site that lacks the run, and compares no read with an earlier one.
  The seed fails only because east stored the workflow's first transitions during the call: `WorkflowTree.getTipsSince` omits the time in which a site had no tip, so that exception did not apply. The invariant is unchanged, and the seed is not in `regression-seeds.csv`.
- **Workaround.** Treat a closed status as final, or read at the active site.
