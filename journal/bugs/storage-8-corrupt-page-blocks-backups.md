# A corrupt page on the only replica blocked every backup, even after its workflow was deleted

- **Found by** a tester (a model), with `corrupt_page_on_only_replica.py`.
- **Symptom.** The history gave `DATA_LOSS`, although the log still had the page. `backup create` failed before and after the workflow's deletion.
- **Cause.** A repair had only peers as sources. The purge folds the history up to its boundary, and reads each block that it frees.
- **Fix.** A repair also restores a page of zeros from its checksum row, and any page from the replica's log. If a purge meets `DATA_LOSS` and every run of the workflow ID is deleted,
  it takes the tip as its boundary, whose state is known, and frees the unreadable blocks without a read. `backup create` names the workflow.
- **Rejected.** Halting the node, as for a damaged log. One history would stop the whole site, and the operator could not delete it.
- **Wrong first version.** It took "no deletion after the plan's boundary" for "no run remains". An earlier purge removes deletion rows, so that could have purged a run that nobody had deleted. It now looks for visible runs.
- **Tests.** `PageFaultTest.logRepairsAPageThatNoReplicaHas`. `PageDamageTest`: `lostHistoryBlocksNoCopyAndCanBeDeleted` and `deletionOfALostHistoryKeepsAnotherRun`.
- **What remains.** A page that has left the log is lost, and the node keeps running. Its workflow still accepts signals. Another site's copy of the history is no source.
- **Why it was missed.** No test had a page that no replica could supply.
