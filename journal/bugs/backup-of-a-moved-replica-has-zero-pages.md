# A backup during a node drain had zeros instead of packed histories

- **Found by** a tester (a model), with `backup_during_node_drain_has_zero_pages.py`.
- **Symptom.** `create` and `verify` succeeded, and 7 of 16 restored histories gave `DATA_LOSS`. No disk had a fault.
- **Cause.** A dropped replica queued the deletion of its pages. Its snapshots closed only when the writer took that from the queue, and until then they read zeros.
- **Fix.** `GroupPages.queueDeletion` closes the snapshots at once, as it ends the queries. The [checksum rows and the check of frames](storage-1-zeroed-page-spreads.md) would each refuse such zeros too.
- **Test.** `PageFaultTest.snapshotFailsAsSoonAsItsReplicaIsDropped`.
- **Cost.** As before, a backup fails with `ABORTED` if a replica that it has yet to download leaves its node.
- **Why it was missed.** The random simulator took no backups.
