# A partition that is created again hides the loss of its stranded tail (r-3)

- **Found by** an independent tester (a model). New with the creation of lost partitions by `--accept-data-loss`.
- **Symptom.** East was cut off, acknowledged 8 signals, and the namespace failed over. One node of east lost the only replica of its partitions, and created them again.
  4 signals never arrived, but `describe` did not report the window as lost, and `rollback steps` printed no `INCOMPLETE`.
- **Cause.** The directory sees `Replica.recreateGroup` only as a restart. `SiteEditor.markWindowsLost` runs only for a new incarnation or a retirement.
  From the code, `CompleteVersions` then records the version as complete, because it assumes that a source with new disks has been marked.
- **State.** Open; no fix was tried, for lack of time. The partition must store that it was created again, and have the directory mark the site's windows before it reports a version as complete.
  That needs a new directory command and a stored marker.
- **Test.** `RecreatedPartitionWindowTest`, marked as expected to fail. Its control, in which the whole site starts empty, passes.
