# A site on old disk copies elected a global leader alone

- **Found by** a model's check of a lead from an independent tester (a model): "an old node that finds all other sites renamed". Both cases were shown in the simulator only.
- **Symptom.** Of two sites, east started on copies from before west was rebuilt under other node names. It removed west's voters and led a second global group. It did the
  same on a copy from the seconds in which a new site was still a learner, and the replicas then applied different entries.
- **Cause.** An election took voters for gone whenever their site no longer listed them, also if that site had long joined the group on its new nodes. And a group whose voters
  were all at one site waited for the other sites only while it had no learner there.
- **Fix.** A site that has followed a global leader, on nodes that the local log does not list, shows that this log is outdated. Its old voters then stay required, so the later
  log wins. A learner at another site must say that it is still a learner.
- **Tests.** `GlobalElectionScopeTest`: `copyFromBeforeTheRebuildOfAnotherSiteDoesNotElectItself` and `copyFromBeforeOtherSitesJoinedAcceptsNoWrite[true]` failed before.
  `onlyVoterResumesAfterARestartWhileAnotherSiteIsALearner` shows that the wait ends.
- **Cost.** If the only voting site restarts while a new site is a learner, for about 10 s, it waits until that site answers.
