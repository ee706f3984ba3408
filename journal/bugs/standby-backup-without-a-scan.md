# A standby's backup lost messages between workflows if no scan followed it

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A standby took a backup while one of its partitions lagged. After its restore, parents waited for children that did not exist, and targets lacked confirmed signals. That happened
  if the namespace had since moved to that site alone, or if the site was restored after a restore of all sites from older backups.
  In that case a consistent backup sufficed too: children arrived and completed before their parents, and their results were dropped.
- **Cause.** `PendingChildCheck` skipped every namespace of one site. And it scanned once for each loss version, which a tail that arrives later does not change.
- **Fix.** A namespace of one site is scanned after a loss too, if one of its recorded failovers came from another site. A partition that receives more entries from before the loss scans again,
  once no partition has received any for 10 s.
- **Tests.** `PendingChildCheckTest`: `signalsArriveOnceAfterARestoreOfTheOnlySite` and `signalsArriveOnceAfterALaterRestoreOfANewerBackup` failed before.
- **Cost.** A namespace that shrinks to one site is scanned once if an earlier active site was lost. After a loss, each partition compares a count in memory every 10 s.
- **Remaining.** A child's signal to a parent that has yet to arrive fails, which is the expected failure `signalsWaitForTheirTargetsDuringALaterRestore`. No fix was tried. From the code: a parent is not checked again if its own partition receives no entry; a handover
  that stalls for 10 s starts the scan early, which can roll back a target's tail; and a move before the namespace's last 200 failover records is missed.
