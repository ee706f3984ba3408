# A restore across a namespace's move served it empty (j-3)

**Found by:** An independent tester (a model). The namespace had moved from east to west between their backups. West served none of its workflows.

**Cause:** The directory came from east's backup and named only west, whose backup predated its join. An activation asks only the namespace's sites.

**Fix:** After a restore, each source of a failover from the last 48 hours before the backup becomes a leaving site again. The activation then needs it, and the
usual end of a site change removes it. Asking every site was rejected: it would send a namespace's data to sites that never had it.

**Test:** `RestoreFoundingTest.namespaceThatMovedBetweenTheBackupsKeepsItsWorkflows`.

**Cost:** The former site gets the namespace's entries until the change ends, and stays if the namespace fails over to it.

**Not covered:** A former site that was never active, when no other backup has the data.
