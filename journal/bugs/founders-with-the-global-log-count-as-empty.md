# Two restored sites waited for --accept-data-loss if they got the global log before their founding

- **Found by** `TwoRestoredSitesTest`, after an unrelated change of timing.
- **Symptom.** Two of three sites were emptied and started within a second. After `site init`, the global group elected no leader, and asked for `--accept-data-loss`.
- **Cause.** The third site's voter still led, and sent its log to the empty nodes. It then stepped down, because they did not count. The founding marks a replica as a founder's only while its log is empty, so both stayed marked as lost disks.
- **Fix.** The founding of a site removes that mark from its replica of the global group in either order.
- **Options.** Ignoring other sites until the founding leaves the same race during the first founder's survey.
- **Test.** `TwoRestoredSitesTest.reclaimedWorkflowsStayRemoved`, unchanged.
- **Why the simulator missed it.** Its random runs empty one site at a time.
- **Cost.** None.
