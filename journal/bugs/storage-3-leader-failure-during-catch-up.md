# storage-3: no leader after a failure during a catch-up

- **Found by** an independent tester (a model), storage.
- **Symptom.** A leader failed while a restarted node caught up. Its partitions had no leader until it returned.
- **Cause.** The node had stored its vote floor, which moved it to the current incarnation, so the attestation of the previous one matched nothing. Ballots ignored the floor.
- **Fix.** A vote says whether the replica has stored a floor since its start, and such a vote counts. It needs no witness.
- **Test.** `CatchUpTest.resumesAfterAnotherNodeDiesDuringCopy`.
- **Cost.** None.
