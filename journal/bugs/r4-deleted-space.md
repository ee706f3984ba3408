# An idle node kept the space of a deleted namespace

- **Found by** an independent tester (a model).
- **Symptom.** 150 s after the deletion of a namespace of 300 MiB, the store still had over 300 MiB.
- **Cause.** The range deletions were still in `BufferedStore`, which passed writes on only at 256 KiB. RocksDB had not seen them, so nothing compacted.
- **Fix.** The buffer is also drained every 2 s.
- **Test.** `BufferedStoreTest.idleStorePassesADeletionOn`. On a process, the store fell to 17 MiB within 70 s of the deletion.
- **The peak.** While 1,200 MiB expired under a retention of 1 s, the store still peaked at 837 MiB, and had 76 MiB 40 s later. Compactions are paced.
- **Expiry does not cause it.** In another run, 1,200 MiB were written under a long retention. The idle store grew from 1,307 to 2,009 MiB in 20 s, before anything had expired,
  at the steady rate of a paced compaction, which keeps its input files until it ends. With the retention then set to 1 s, it peaked at 2,179 MiB, and had 17 MiB after 122 s.
