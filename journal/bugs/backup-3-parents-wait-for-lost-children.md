# Parents waited for children that no site had (backup-3)

**Found by:** An independent tester (a model), backup and restore. After a restore of all sites, 3 of 24 parents had a started child
that was `NOT_FOUND`. A later tester showed the same after `declare-lost`.

**Cause:** A start leaves the outbox once the child is confirmed. A standby's partitions replicate independently, so its rows can have
that removal without the child. Both recoveries can lose the confirmed child. A child's result is exposed in the same way.

**Options:** Keeping messages until every site has their effect fills the outboxes whenever a site is down. A consistent backup of a
standby would not help a declaration.

**Fix:** After either recovery, `PendingChildCheck` scans the namespace at the active site, and reads each pending child. If that will
report no result, the parent sends its start again, which starts a missing child or returns the result of a closed one.

**Test:** `PendingChildCheckTest`.

**Cost:** One paced scan of all workflow heads per recovery, at each site that becomes active.

**Not covered:** A signal, cancellation or parent-close policy whose effect was lost stays lost, like a client's request of that moment.
Nobody waits for those.
