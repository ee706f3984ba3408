# The upgrade of a deployment with a retired site ended every lease (j-1)

**Found by:** An independent tester (a model). It was new in 0.3.0.

**Cause:** A retired site's nodes stay global voters. A restarted voter counts only on proof, which needs the absent ones to be excluded, and exclusion
needs format version 3, which needs a global leader.

**Fix:** An election that all other voters grant omits those of a site that the node's directory shows as retired (`ElectionScope`).

**Test:** `GlobalElectionScopeTest.upgradeNeedsNoVoterOfARetiredSite`.

**Remaining:** A site that is down but not retired is still awaited. If a voter of 0.2.0 has the longest log, the group waits until its site is upgraded too.
