# a-6: a drain ended while the node was still a global voter

- **Found by** an independent tester (a model).
- **Symptom.** At a site that could not reach the global leader, `node drain` succeeded and showed 0 replicas for a global voter.
- **Cause.** The site's status counted only groups with a report, and the global group has none without a leader.
- **Fix.** Without a report, the last known global voters count as replicas, and the group counts as moving if one of them is not placed.
- **Test.** `SiteResizeTest.aDrainAtAnIsolatedSiteDoesNotEndWhileTheNodeIsAGlobalVoter`.
- **Cost.** None.
