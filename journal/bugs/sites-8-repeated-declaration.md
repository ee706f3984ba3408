# sites-8, leads-11: reports after the restart of the last site

- **Found by:** two independent testers (models), sites and leads.
- **Showed as:** while a restart had suspended the declaration, `/active` answered 200 and the role was `active`. After its repetition,
  the lag window stayed open for good.
- **Cause:** only the partitions knew of the suspension. And only the last declaration gets a failover record, while the window is in the
  first one's activation.
- **Fix:** a declaration has the restart ID of the site's metadata group, and confirms no authority under another. A record's window
  merges all activations of its target site between its two versions.
- **Test:** `LastSiteTest.suspendedDeclarationIsUnconfirmedAndItsRepetitionKeepsTheWindow`.
- **Remaining:** in a site of more than three nodes, a restart of one partition's replicas alone does not change `/active`. Neither does
  the restart of an isolated site for a namespace of one site.
- **Cost:** a restart of two of the site's three metadata voters now suspends the declaration for all partitions.
