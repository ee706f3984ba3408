# Leads: the loss of one site or zone could take a majority of the global voters

- **Found by** an independent tester (a model), from the code.
- **Symptom.** With sites of three, one and one nodes, the first had three of five voters, and its loss stopped all leases. With `replicas: 5`, two of a site's
  three global voters could share a zone.
- **Cause.** Each site's voters were the first three of its metadata voters, whatever the other sites had, and replacements kept their index in that list.
- **Fix.** All sites have the highest limit, up to three, with which the loss of any minority of the sites leaves a majority. The metadata voters are ordered
  by distinct zones. A site whose only global voter is dead asks another site's leader to replace it.
- **Tests.** `SiteResizeTest`: `survivesLossOfASiteThatHasMoreNodesThanTheOthersTogether` and `replacesTheOnlyGlobalVoterOfALargeSiteAfterItsDeath`.
  `PlacementPlannerTest.firstThreeOfFiveMetadataVotersStayInDistinctZones`.
- **Regressions, found by another tester (a model).** A retired node that started again asked for its vote too (l-2). A site now asks only if one of its known
  voters is inactive (`SiteRebuildScenarioTest.retiredNodeThatStartsAgainDoesNotBecomeAGlobalVoter`). Without a spare node, a dead voter kept its vote (l-3).
  Dead nodes now come last.
- **Cost.** The failure of a large site's only voter counts like that of a site, until the node is declared dead. A retired site still counts in the limit, so
  each remaining voter is needed until it is replaced. A new deployment is founded with up to three voters per site, and removes one every 10 s.
