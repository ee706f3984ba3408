# The backfill of page checksums was repeated only by the next leader

- **Found by** a model's review of the backfill. Shown in the simulator.
- **Symptom.** After one failed read, the partition's checksums stayed incomplete, also once the damaged workflow was deleted.
- **Cause.** A failure ended the pass, and only a new session started another.
- **Fix.** The pass is repeated after a minute, and then at doubling intervals of up to a day. It skips the blocks that have their checksums.
- **Test.** `PageDamageTest.damageOfFormatVersion4FailsTheCheckOfABackupUntilTheWorkflowIsDeleted` now requires complete checksums at its end.
- **Why the simulator missed it.** Its random runs start at the current format.
- **Cost.** A history that is corrupt on every replica is logged at each retry.
