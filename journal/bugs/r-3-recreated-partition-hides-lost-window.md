# A partition that is created again hides the loss of its stranded tail (r-3)

- **Found by** an independent tester (a model). New with the creation of lost partitions by `--accept-data-loss`.
- **Symptom.** East was cut off, acknowledged 8 signals, and the namespace failed over. One node of east lost the only replica of its partitions, and created them again.
  4 signals never arrived, but `describe` did not report the window as lost, and `rollback steps` printed no `INCOMPLETE`.
- **Cause.** The directory sees `Replica.recreateGroup` only as a restart. `SiteEditor.markWindowsLost` runs only for a new incarnation or a retirement.
  From the code, `CompleteVersions` then records the version as complete, because it assumes that a source with new disks has been marked.
- **Fix.** A partition that restarts without any origin log stores that in its `RestartRecord`. Its `RenewVersionsCommand` then also marks the site's windows as lost.
  The partition is blocked until it has that revision, so it reports none of those versions as complete.
- **Test.** `RecreatedPartitionWindowTest`. Two cases failed before, one with a second restart before the directory is reached. A restart with all disks marks nothing.
- **Cost.** The mark covers the whole site. A window whose tail had not arrived in full is reported as lost even if the new partition had no part in it, and no activation waits for that tail.
  A global leader of 0.2.0 ignores the new field.
- **Idle partitions.** A partition without workflows is not affected. Each activation writes an origin log at every partition, and no log's descriptor is ever deleted. `IdlePartitionRestartTest` shows it.
  See also `restart-before-the-first-entry.md`.
