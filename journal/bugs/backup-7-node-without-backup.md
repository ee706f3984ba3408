# One node without `--restore-from` gave a partial restore (backup-7)

**Found by:** An independent tester (a model), backup and restore. The site became ready without 15 of 60 workflows.

**Cause:** Each partition's first founder imports it. The founders did not compare their backups, so that node founded its partitions empty.

**Fix:** The backup's ID is part of the founding state, on which all nodes must agree. A node that restarts during the founding with
another backup, or none, founds no partition. Both waits are logged with their cause.

**Test:** `RestoreFoundingTest.siteWaitsForANodeThatLacksTheBackup`.
