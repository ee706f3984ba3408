# A site that was restored on other nodes never caught up (j-8)

**Found by:** An independent tester (a model). The site had a lease, and refused reads for good.

**Cause:** The other sites polled only the known and the configured nodes of a site, so their partitions never found its new leaders.

**Fix:** They also poll the site's global voters. Polling any node that calls was rejected: the nodes of a replaced site could then take its routes back.

**Test:** `RemoteSiteReplacementTest.sitesLearnTheNodesOfARebuiltSiteThatTheirConfigurationLacks`.
