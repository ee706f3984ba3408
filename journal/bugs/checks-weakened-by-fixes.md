# Checks that became weaker with the fixes of 0.3.0 (open)

- **Found by** two independent reviewers (models), from the diffs.

| Check | Change | To restore it |
| --- | --- | --- |
| `TrustedDiskTest`, and ten cases of `CatchUpTest`, `OldCopyCasesTest`, `SiteChangeTest`, `LastSiteTest` and `SiteRebuildScenarioTest` | They expect resumption without proof, and run with `membership.trust-restarted-disks`. Two of them restart on disk copies, which that setting forbids | Add a case with the default for each |
| `PeerObservationsTest`, `RecoveredIncarnationsTest` | With trusted disks, any answer without an objection attests. The bounds of 800 ms and 2 s are gone | Decide whether the setting keeps them |
| `OldCopyCasesTest.siteOnCopiesStillShowsAStrandedTail` | It waits 1 s, so that the tail leaves the site before the restart | Restore the immediate restart |
| `PartialOutage` | With default settings it restarts a second node, instead of cutting the site's power | Cut the power, and expect a wait or a failover |
| `SignalDeliveryInvariant`, `SingleEffectInvariant` | Each receipt with `orphan_start_id` allows one more delivery | Verify that the first recipient was a terminated orphan |
| `FoldPropertyTest` | It allows one receipt for each disposition, in any order | Reject a late receipt after a delivered one |
| `GrpcListenerTest`, `RequestLimitsTest` | No case has a message that is still too deep after it was shortened | Add one |
