# A site restored from an old backup delivers a signal again

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** The backup was older than the tombstone retention, and had a stranded or a late signal that was delivered since. The restored site re-injected it into a later chain of the workflow ID, or listed it as late again.
- **Cause.** The other sites had expired the record of the delivery, so the snapshot's purge boundary lacked it. The receiver kept its own pending or late row.
- **Fix.** A boundary lists all pending inputs and late signals of its tree. If it is on the winning branch, the receiver deletes its own rows for that tree of which the boundary has no record (`ExpiredInputs`).
- **Rejected.** Storing a record of delivery before the boundary. The real one can be after it and roll back, and the input would then be lost.
- **Test.** `OldBackupInputTest`. Three cases failed before. Two controls keep an undelivered late signal, and a signal that only the backup has. The finder's script passed.
- **Cost.** One more read for each boundary in a snapshot, if the receiver has that workflow. The fix takes effect when all sites run this release.
