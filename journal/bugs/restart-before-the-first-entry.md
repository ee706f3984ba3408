# A restart before a partition's first entry marks lag windows as lost

- **Found by** a model, as a cost of `r-3-recreated-partition-hides-lost-window.md`. Shown in the simulator.
- **Symptom.** A site that had never received an entry restarted with all its disks, and `describe` reported its lag window as lost.
- **Cause.** A partition that had never had an origin log looked like one that had lost them.
- **Fix.** The first leader of a partition without logs stores a `RestartRecord`. A partition that is created again lacks that row too.
- **Test.** `IdlePartitionRestartTest.restartBeforeTheFirstEntryMarksNoWindowAsLost`, which was an expected failure.
- **Cost.** One row per partition. A disk copy from before the first entry now counts like any later copy.
- **Not reproduced.** From the code, a restart between a partition's first election and that leader's first commit could still mark a window. In the simulator, power cuts at 42 of a new site's first 49 syncs
  marked none: after the 19 earliest, the global group had no leader, so no namespace could be created while that site was down.
