# Retired nodes stopped the replacement of their global voters

- **Found by** a model's check of a lead from an independent tester (a model): l-2 with three retired nodes. Shown in the simulator only.
- **Symptom.** A site was retired and rebuilt under other node names. Its old nodes started again while some were still global voters. Both metadata leaders then changed the site's
  voters, and the old nodes kept or regained their votes, in one case all three.
- **Cause.** The global leader follows the placement of any metadata leader of a site.
- **Fix.** A site asks for a change of its global voters only while it has its lease, which replaced nodes never get.
- **Test.** `SiteRebuildScenarioTest.retiredNodesThatStartAgainDoNotStopTheReplacementOfTheirVoters`. Its three cases failed before.
- **Failed attempt.** Also letting any site with a lease and no global replica ask for voters. A site that a restore had given up then joined with its old disks, and halted.
