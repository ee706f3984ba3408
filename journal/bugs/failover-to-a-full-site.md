# user-1: a drain or an automatic failover selected a site with a full disk

- **Found by** an independent tester (a model), following the runbooks.
- **Symptom.** `site drain` exited with 0, and every start and signal at the new site then got `RESOURCE_EXHAUSTED`.
- **Cause.** Only admission knew of full disks. Neither the ranking of targets nor the check before a graceful failover asked.
- **Fix.** Each partition's status names the site's full disks. A graceful failover to such a site is refused, so a drain tries the next one. An automatic failover ranks it after the sites that have caught up as well.
- **Options.** Excluding the site from automatic failover would leave no active site, although a full one still finishes running workflows. A forced failover stays the operator's decision.
- **Remainder.** An active site whose disk fills keeps its namespaces. A site of 0.4.0 reports no full disk.
- **Test.** `SiteDrainTest.siteWithFullDisksIsNoTargetBesideAHealthyOne`.
- **Why the simulator missed it.** Its full disks fail writes and stop the node. None has only the reserve left, and progress is checked after all faults have healed.
- **Cost.** None.
