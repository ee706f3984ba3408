# An idle node kept the space of a deleted namespace

- **Found by** an independent tester (a model).
- **Symptom.** 150 s after the deletion of a namespace of 300 MiB, the store still had over 300 MiB.
- **Cause.** The range deletions were still in `BufferedStore`, which passed writes on only at 256 KiB. RocksDB had not seen them, so nothing compacted.
- **Fix.** The buffer is also drained every 2 s.
- **Test.** `BufferedStoreTest.idleStorePassesADeletionOn`.
