# ac-2: a site restored from an old backup delivered a signal again

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** The backup was older than `reconciliation.tombstone-retention`, and held a stranded or late signal. The signal had since been delivered, its run deleted
  and the workflow ID reused. The restored site re-injected it into the later chain, or listed it as late.
- **Cause.** The other sites had deleted the ID of the signal, so their snapshot did not show its delivery.
- **Fix.** The ID of an input that has rolled back stays for as long as its workflow ID has rows. If the winner has only a client's retry of a signal, the row of the lost
  attempt stays too, because nothing else shows the rollback.
- **Rejected.** Letting the restored site drop what the snapshot omits. The delivery can follow the snapshot's purge boundary and still roll back, so a mistake there loses a signal.
  Commit 578547ed did that and passed the tests. It was reverted, because keeping the IDs passes them too and deletes nothing.
- **Test.** `TombstoneCasesTest.restoredSiteDoesNotReinjectASignalOfADeletedRunAgain` and `restoredSiteDoesNotListADeliveredSignalAsLate`, and `OldBackupInputTest`.
  The finder's scripts passed, for a restored site and for one that is added to the namespace again.
- **Cost.** One or two rows without payload for each input that rolled back, and one more read for each ID that expires.
- **Remains (from the code).** IDs that an earlier release has deleted are gone, and a snapshot carries only the newest 300,000 IDs of a workflow ID.
