# A former site that joins a restored namespace loses its open workflows

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** West reclaimed the tombstones of two workflows and left the namespace. East was restored from a backup in which both were open. West joined again, and a graceful failover to it succeeded.
  One workflow was `NOT_FOUND` there, with signals that east had acknowledged since. The join had removed the other at east.
- **Cause.** A garbage-collection watermark assumes that every transition up to it has settled at all sites, which that restore undoes. West stored east's next transition as a root, and its snapshot truncated east's trees.
- **Fix.** Such a join waits. A joining site withholds its snapshot from a site that has begun a later version without a transition that it has reclaimed, and logs why. It also stores no root that continues a run.
- **Rejected.** Dropping the old rows when a site joins. That needs a way to reset one namespace in running partitions.
- **Test.** `RejoinAfterRestoreTest`, which failed before. Its control joins with old rows if no site was restored.
- **Cost.** The operator must cancel the change, or start the joining site empty. Until then, the other sites can send it the same snapshot repeatedly.
- **Without a join.** See `newer-backup-after-a-restore.md`.
