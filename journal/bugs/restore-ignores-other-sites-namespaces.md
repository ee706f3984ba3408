# A restore of all sites took the namespaces from the first site only

**Found by:** An independent tester (a model), operator's tools, in two forms. If the first site had no backup, the deployment came up
empty, without an error. If its backup preceded a failover, the namespace never became writable.

**Cause:** Only the first founder of the global group imported its backup, and that was always a node of the first site.

**Fix:** A site's founding state names its backup of the namespaces. `GlobalFounding` compares them, and the site with the highest
revision founds the group.

**Test:** `RestoreFoundingTest.firstSiteNeedsNoBackup` and `namespacesComeFromTheNewestBackup`.

**Cost:** The first founder of a new deployment polls the others once before its first election.
