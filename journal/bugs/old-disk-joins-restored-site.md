# A disk from before a restore halted the restored site

**Found by:** An independent tester (a model), operator's tools. One node on an old copy became leader, and both healthy nodes halted with
"contradicts the committed entry", again after each restart.

**Cause:** A restore founds every group again at term 0, and no Raft message named the founding. The old replica had the higher term.

**Fix:** Raft messages carry the site's founding ID, and `FoundingFilter` drops those of another founding. The old node's first heartbeat then
halts it with the reason. Until its site has confirmed its ID, a restarted node also ignores the other sites, for at most 3 s.

**Test:** `RestoreFoundingTest.nodeWithADiskFromBeforeTheRestoreHaltsAlone`.

**Cost:** A restarted node that reaches no node of its own site takes part in the global group 3 s later.

**Second fix:** A disk of an earlier release had no founding ID, and now counts as having the fixed ID of an upgraded site. A whole site that returned on old
disks still halted the restored global voters (`siteWithDisksFromBeforeTheRestoreHaltsAlone`). The importer of a backup now stores the time of the restore in its hard
state, and empty replicas adopt it. `GlobalLineage` drops the messages of another lineage, and halts the node of the earlier one. Starting the terms at
the time was rejected: an old replica takes the entries before its base for its own, and two old sites overtake any term.

**Cost:** All sites of a restore must run one release. A replica of 0.2.0 stores no lineage, and would halt after its upgrade.
