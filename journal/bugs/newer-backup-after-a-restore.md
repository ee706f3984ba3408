# A much newer backup of one site removes workflows that a restore has reopened

- **Found by** a model, as the remainder of `rejoin-after-a-restore.md`. Shown in the simulator.
- **Symptom.** All sites were lost. East was restored, and west was retired or started empty. West was later restored from a backup that was newer by more than the tombstone retention.
  It lacked a workflow that was open in east's backup, with a signal that had been acknowledged since.
- **Cause.** West's backup had reclaimed that workflow, and its garbage-collection watermark assumed that all sites had the deletion.
- **Fix.** The directory records when each site's last 16 incarnations registered, and the times of their backups (`SiteReplacements`). A retired or replaced site cannot register from a backup
  if all other sites of one of its namespaces have lost their disks since, and the newest of their backups is older by more than the retention. Until it registers, it stores no root that continues a run.
- **Rejected.** The check of a joining site, which compares watermarks. A registered site is a failover target at once, so it cannot wait in that way.
- **Test.** `RejoinAfterRestoreTest.siteWithAMuchNewerBackupIsRefused` replaces the expected failure. Two controls accept a backup from after the restore, and one beside a site that has kept its disks.
- **Cost.** The refusal covers the whole backup, so its one-site namespaces return only in a restore of all sites. It goes by times, so it also refuses a backup that has reclaimed nothing, or whose site
  had handed over its history before it was lost.
- **Remaining.** The check misses a namespace that has since gained a site with older disks: `muchNewerBackupLosesNoWorkflowAfterASiteHasJoined` is an expected failure. No fix was tried.
  From the code, it also misses a restore that an earlier release recorded.

## Mistakes in the first fix

An independent tester (a model) showed both on real processes.

- **It refused an ordinary restore of one site,** if its only peer had been restored earlier and had caught up from it. Each replacement now records the sites that had a lease, and counts as a loss
  only if none of them had the data. See `muchNewerBackupIsAcceptedIfItsOnlyPeerHasCaughtUpFromItsSite`. From the code, the check therefore misses a source that is lost before that catch-up ends,
  and still refuses if the source had no lease at the registration and handed over later.
- **It accepted a backup that was taken at the retired site after the restore,** with the same old rows. A backup from after the retirement now counts as data from its site's last registration.
  See `backupOfARetiredSiteFromAfterTheRestoreIsRefused`. From the code, one that is taken between the restore and the retirement still passes.
- **That rule refuses too much, which is open.** Another independent tester (a model) showed that a backup of a retired site is refused if its peers were ever restored while it had no lease.
  `backupOfARetiredSiteIsAcceptedAfterAnEarlierRestoreOfItsPeer` is an expected failure. A backup from before the retirement is accepted. No fix was tried: it needs the time of
  the site's last lease. The rule stays, because it refuses a restore where the earlier one lost workflows.
