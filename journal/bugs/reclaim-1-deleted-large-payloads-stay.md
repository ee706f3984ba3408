# reclaim-1: the store kept gigabytes of deleted large payloads

- **Found by** a tester, a model. After 45 rounds that each wrote and deleted 100 values of 1 MiB, the store had 3.5 GB.
- **Cause.** RocksDB compacts level 0 at 10 to 14 files, which is about a gigabyte, and the pacer lets it grow further. `RocksReclaimer` compacts after deletions, but every written byte offset a deleted one,
  so that packing would not trigger it. With equal rates it never ran, and the space also stayed once the load had ended.
- **Fix.** Writes no longer offset the deletion of a value above 32 KiB. Packing never deletes one.
- **Options.** A replica cannot tell packing's deletions from retention's without a new field in the log. It would also compact 600 GB for each 150 GB that retention deletes, although the levels of so large a store hold
  at most a third of garbage. A bound of the live bytes from the writes and deletions fails, because overwritten heads count as writes.
- **Test.** `ExtentStoreTest.freesTheSpaceOfLargeRowsThatAreDeletedAsFastAsOthersAreWritten`.
- **Cost.** Up to four bytes are rewritten for each deleted byte of a large payload. The compaction is paced to 45 s, so a store under load still holds what was deleted in about the last minute.
  Deleted small rows still wait for RocksDB while the node writes.
- **Why the simulator and `check` missed it.** The simulator has no RocksDB, and `check` does not measure the disk.
