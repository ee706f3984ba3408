# A disk from before a restore halted the restored site

**Found by:** An independent tester (a model), operator's tools. One node on an old copy became leader, and both healthy nodes halted with
"contradicts the committed entry", again after each restart.

**Cause:** A restore founds every group again at term 0, and no Raft message named the founding. The old replica had the higher term.

**Fix:** Raft messages carry the site's founding ID, and `FoundingFilter` drops those of another founding. The old node's first heartbeat then
halts it with the reason. Until its site has confirmed its ID, a restarted node also ignores the other sites, for at most 3 s.

**Test:** `RestoreFoundingTest.nodeWithADiskFromBeforeTheRestoreHaltsAlone`.

**Cost:** A restarted node that reaches no node of its own site takes part in the global group 3 s later.

**Not covered:** A copy from before the upgrade to 0.3.0 has no founding ID. The global group has none of its own, so a whole site that
returns on old disks after a restore of all sites is not kept out of it.
