# Two sites that are restored beside a stale third lose a namespace

- **Found by:** an independent tester (a model), as a lead that repeated in two of two runs.
- **Showed as:** east was down while `billing` was created. Central and west were backed up, lost and restored. Writes resumed, and `billing` and a failover record were gone.
- **Cause:** without `--all-sites-lost`, a restore ignored the backup's namespaces. The global group resumed from east's old replicas.
- **Fix:** after a restart, the global leader asks its voters for the directory of a backup that they are being restored from, and adopts the newest.
  A site offers it only until it has registered, and a backup that lacks a known namespace ID is ignored.
- **Sibling:** a restore did not compare the order of the sites, on which failover versions depend. Every restore now checks it against the backup's versions.
- **Test:** `StaleSurvivorRestoreTest`. Without the adoption, its seven restores end with "Namespace billing is not found".
- **Cost:** the global group resumes up to 2 s later after a restart, if a voter is silent. A voter that does not answer in that time is skipped.

## r-1: that restore repeats failover versions

- **Found by:** an independent tester (a model). A lost task's token completed another activity.
- **Cause:** the versions continued from the backup or the stale site, although the lost sites had used later ones.
- **Fix:** a global group that resumes while a site is being restored skips revisions and versions by the wall clock, as after a restore of all sites.
- **Test:** `StaleSurvivorRestoreTest.restoreRepeatsNoVersionFromAfterTheBackups`. It was not run without the fix.
- **Sibling:** `two-empty-sites-repeat-versions.md`.
