# `--all-sites-lost` beside surviving sites disabled a global voter

**Found by:** An independent tester (a model), operator's tools. The restored site looked healthy, and the next site failure caused no failover.

**Cause:** The node imported a committed base into its replica of a group that already existed, and could then follow no leader.

**Fix:** Before it stores anything, the site's first founder asks the other sites, and halts with the reason if one has the group.
Ignoring the option instead would hide a restore that follows an accidental empty start of the other sites.

**Test:** `RestoreFoundingTest.allSitesLostIsRefusedWhileAnotherSiteHasTheNamespaces`.
