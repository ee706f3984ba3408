# A standby's backup lost messages between workflows if no scan followed it

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A standby took a backup while one of its partitions lagged. After its restore, parents waited for children that did not exist, and targets lacked confirmed signals. That happened
  if the namespace had since moved to that site alone, or if the site was restored after a restore of all sites from older backups.
- **Cause.** `PendingChildCheck` skipped every namespace of one site. And it scans once for each loss version, which a tail that arrives later does not change.
- **Fix.** A namespace of one site is scanned after a loss too, if one of its recorded failovers came from another site.
- **Test.** `PendingChildCheckTest.signalsArriveOnceAfterARestoreOfTheOnlySite`, which failed before.
- **Cost.** A namespace that shrinks to one site is scanned once if an earlier active site was lost.
- **Remaining.** The later restore: `signalsArriveOnceAfterALaterRestoreOfANewerBackup` is an expected failure. No fix was tried. It needs a second scan that starts only when every partition has
  received that site's tail. From the code, the fix also misses a move that precedes the namespace's last 200 failover records.
