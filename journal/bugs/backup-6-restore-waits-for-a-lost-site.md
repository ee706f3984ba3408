# A restore of all sites waited for a site without a backup (backup-6)

**Found by:** An independent tester (a model), backup and restore. No node became ready, and `retire-site` found no global leader.

**Cause:** The first election of the global group needs every site, and retirement is a command of that group.

**Rejected:** Founding without the site after a timeout. It can still have the old group, or be about to start with the newest backup of the
namespaces. The first change therefore only logged the wait, and advised starting that site empty.

**Fix:** The operator knows. While the group is not founded, `retire-site` at a site with `--all-sites-lost` removes a silent site from the founders.
Only the importer's list of voters counts, so the founders need no further agreement. A replacement of the site joins like an added one.

**Test:** `RestoreFoundingTest.restoreProceedsWithoutASiteThatIsRetired`.

**Regression (l-4):** A tester (a model) returned the given-up site with its disks, and its old replica halted the restored voters. The
[lineage of the global group](old-disk-joins-restored-site.md) keeps it out (`siteThatWasGivenUpStaysOutIfItReturnsWithItsDisks`).

**Cost:** The retirement itself still needs 60 s of silence after the founding, so the command must be repeated.
