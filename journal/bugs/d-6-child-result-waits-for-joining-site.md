# A child's result waited for a site that was still joining (d-6)

**Found by:** An independent tester (a model), in the review of the fix of branches-6. No parent got a result while the
second site of a namespace received its snapshot, or while the link between two sites was cut.

**Cause:** The wait for the confirmation counted a joining site, which cannot take over.

**Fix:** A namespace whose other sites are all joining does not wait. The cut link still waits, and the manual says so: the
standby has a lease and can take over, so the close can roll back.

**Test:** `RolledBackCloseTest.resultReachesTheParentWhileTheSecondSiteIsJoining`.

**Cost:** A close from the last moments of the join can be unconfirmed when the new site becomes a failover target.
