# p-4: a cursor skips the rollbacks after a restore or rebuild

- **Found by:** an independent tester (a model).
- **Showed as:** `rollback list --cursor` returned nothing and exited with 0, although the restored site had three new records.
- **Cause:** the cursor holds one sequence per partition. That counter started again from the backup's value, or from 0.
- **Fix:** each leader session continues from the wall clock's milliseconds times 1,000, if that is higher. Cursors of earlier releases stay valid.
- **Rejected:** an incarnation in the cursor. Disk copies keep theirs, and a refused cursor would make the consumer read every record again.
- **Test:** `RollbackCursorTest`, with empty disks, a backup and disk copies. All three fail without the fix.
- **Cost:** sequences have 16 digits. The fix relies on the wall clock, as the versions of a restore do.
