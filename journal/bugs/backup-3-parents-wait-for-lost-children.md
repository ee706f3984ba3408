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

**Other messages:** Nobody waits for a signal, a cancellation or a parent-close policy, so those stayed lost at first. The removal from the outbox now
records the target's transition. `LostMessageScan` compares it with the watermarks of the target's partition, and returns the message to the outbox if it is missing.
Sending every recent message again was rejected: a target that had not been found can exist by now, and each write rolls back a stranded tail.
The three signal cases of `PendingChildCheckTest` fail without that record. It costs about 10 bytes per message, and the scan reads
the history of each workflow that has sent a message since an hour before the lag began.

**Two lost sites (j-6):** Another tester (a model) rebuilt two sites empty without a declaration, and parents waited again. The scan now also follows each
failover whose source was lost, once a majority of the sites has been replaced or retired. The two cases of that name test it.

**Not covered:** The mode of an orphan, and a sender whose history has been purged.

**Messages of 0.1.0 and 0.2.0:** Their confirmations name no effect. Nor does that of a message which had none, so repeating all of them could deliver one whose sender has
seen it fail. For one release this counted as having no fix, without an attempt. The sender's history has the reply, though. `LostMessageFinder` repeats such a message if it was
confirmed in the period that the loss can cover, and the sender recorded a success or expects no reply. A target that has the message ignores the repeat. A sender that closed before
the reply was promised nothing, and its message is not repeated. `LostEffectsTest` checks the selection; no data of those releases was restored for it.
