# backup-1: a restored site deletes open workflows of its backup

- **Found by:** an independent tester (a model), backup.
- **Showed as:** starts that only the backup of a retired site had were missing at that site after its restore, or at all sites.
- **Cause:** `UnlistedWorkflows` took every workflow that a snapshot omits, below the sender's garbage-collection watermark, for
  reclaimed. The sender also omits what it has never had. `GarbageCollectionFilter` had the same mistake for a stranded start that
  follows a reclaimed tombstone.
- **Fix:** the truncation stops before the first start that is beyond the sender's watermarks, and the filter keeps such a start as a
  root. The rest of a run whose tree was reclaimed is still dropped at all sites.
- **Test:** `TombstoneCasesTest.restoredSiteKeepsTheStartsThatOnlyItsBackupHas`.
- **Cost:** one more read for each unlisted workflow.
