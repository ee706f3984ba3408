# leads-11: a restarted, isolated site reported itself active

- **Found by:** an independent tester (a model), leads.
- **Showed as:** `describe` and `/active` said active while every request was refused: after a restart had suspended a declaration, and for a namespace of one site.
- **Cause:** only the partitions knew of the restart. A namespace of one site needs no lease, so the stored directory confirmed it.
- **Fix:** the site's metadata leader tells its nodes of a suspended declaration, and of a restart after which it has not read the directory (`RestartConfirmation`).
- **Tests:** `LastSiteTest`, `DirectoryCommandTest.restartedIsolatedSiteIsUnconfirmedForANamespaceOfOneSite`.
- **Cost:** a restart of all voters of an isolated site's metadata group stops its one-site namespaces, even if the partitions are on other nodes.
  If only some partitions have restarted, the site is active, and `describe` counts them as catching up.
