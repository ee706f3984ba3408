# A disk copy from before other sites joined wrote without a lease (j-4)

**Found by:** An independent tester (a model). An isolated site on such a copy acknowledged a signal that was then lost.

**Cause:** On the copy, the site's own nodes are all the global voters. They elected a leader alone, whose directory showed a namespace of one site.

**Fix:** If all members are at one site and the configuration has others, an election without proof waits until each of those says that it has never
followed a global leader.

**Test:** `GlobalElectionScopeTest.copyFromBeforeOtherSitesJoinedAcceptsNoWrite`.

**Cost:** The disks look the same as in the addition of a second site. If the only site stops as a whole then, it serves nothing until the new sites have started.
`SiteAdditionScenarioTest` now expects that of a site of one node.
