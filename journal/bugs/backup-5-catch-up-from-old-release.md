# A restored standby never caught up from a 0.1.0 site (backup-5)

**Found by:** An independent tester (a model), backup and upgrade. A standby that was downgraded and upgraded again refused reads for
good, and no failover to it succeeded.

**Cause:** `StandbyRecovery` asked the active site for a fence, which 0.1.0 does not implement, and retried for ever.

**Fix:** After `UNIMPLEMENTED` it takes the active site's positions from an exchange of watermarks.

**Test:** `UpgradeRecoveryTest.wipedSiteCatchesUpFromAnActiveSiteWithoutFences`, in which the network renames the fence's method. The finder's script,
with real processes of both releases, passes.
