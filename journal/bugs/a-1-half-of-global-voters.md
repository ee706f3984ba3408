# a-1: a drain gave one site half of the global voters

- **Found by** an independent tester (a model).
- **Symptom.** With its three voting nodes drained together, a site had 6 of 12 global voters, and its failure stopped all sites.
- **Cause.** `GroupReconciler` promoted every new voter before it removed an old one.
- **Fix.** Additions and removals alternate, and a lagging voter leaves first.
- **Test.** `SiteResizeTest.aSiteWhoseVotersAreAllDrainedNeverHasMoreThanFourGlobalVoters`.
- **Cost.** None.
