# A restore of every site without `--all-sites-lost` served an empty deployment (j-7)

**Found by:** An independent tester (a model).

**Cause:** The founders saw neither a survivor nor a backup of the namespaces, and founded an empty directory.

**Fix:** The first founder halts if any site is being restored. A restore of the namespaces also refuses a configuration that lacks one of their sites.

**Tests:** `RestoreFoundingTest.restoreOfEverySiteNeedsTheNamespaces` and `configurationMustListTheSitesOfTheBackup`.
