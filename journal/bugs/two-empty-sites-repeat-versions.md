# Two empty sites beside an outdated third repeat failover versions

- **Found by** a model, from the code, after the fix of r-1 in `restore-beside-a-stale-site.md`. Then reproduced in the simulator.
- **Symptom.** East was down or cut off during three failovers. Central and west then started empty, and took versions that they had used before. Task tokens contain the version.
- **Cause.** The global group resumed from east's replicas. It skipped versions only if a site offered a backup.
- **Fix.** A site's copy of the directory says whether its incarnation is new. If such sites and silent ones have most voters after a restart of the global group, its
  leader skips revisions and versions by the wall clock. A new incarnation cannot register before that has committed.
- **Rejected.** Taking a copy at revision 0 for an empty site: a lease voter sends that site its directory before any leader exists. Skipping at every registration:
  the loss of one site would give versions of 14 digits, and a scan for lost messages.
- **Test.** `StaleSurvivorRestoreTest.twoEmptySitesRepeatNoVersion`, whose four cases failed before, and the control `restartWithAtMostOneEmptySiteSkipsNoVersions`.
- **Cost.** If the metadata leaders of most sites are silent after such a restart, the global leader asks them for up to 9 s more, and then skips although nothing may be lost.
