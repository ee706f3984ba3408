# During an upgrade, a restored site served its backup's state (backup-4)

**Found by:** An independent tester (a model), backup and upgrade. While a 0.1.0 node led the global group, a restored site of the new
release returned histories without signals that it had shown.

**Cause:** Only the global leader told a site that it must catch up, and 0.1.0 does not.

**Fix:** Under format version 1, `DiskLossDetector` starts the recovery of a partition that was restored or is empty.

**Test:** `UpgradeRecoveryTest.wipedSiteServesNoReadUntil…`, in which the network hides the leader's record. The finder's script, with real
processes of both releases, passes.
