# Deletions freed no space on a full disk

- **Found by** a tester (a model), on real processes.
- **Symptom.** Starts filled a disk of 2,500 MiB until they were refused. After the deletion of all 4,631 runs, 110 MiB stayed free and starts stayed refused. A restart halted for lack of space.
- **Cause.** The reserve was 125 MiB, but the compaction of level 0 writes a gigabyte before it frees any. It ran out of space. After that error, RocksDB's `SstFileManager` starts no compaction unless its whole input would fit,
  even if the output is empty. With the defaults that compaction has up to 2.75 GiB, so the reserve of a large disk, 2 GiB, could be too small as well. `RocksReclaimer` also never repeated a failed compaction.
- **Fix.** The reserve includes the size of the largest compaction, or that of the store if it is smaller. The reclaimer tries again every minute.
- **Result.** The tester's script now stops at 2,398 runs. A minute after their deletion, 2,043 MiB are free. The least free space was 117 MiB.
- **Rejected.** The current size of level 0 as the addition: the site would alternate between refusing and accepting with every compaction.
- **Tests.** In `RocksStoreTest`, `compactionHeadroomGrowsWithTheStoreUpToTheLargestCompaction` and `diskIsFullIfTheHeadroomTakesItsFreeSpace`. The whole case needs a small file system, and so root.
- **Cost.** A site refuses new work up to 2.75 GiB earlier, and the store gets half of a small disk. Replication from other sites can still use up the reserve.
- **Why the simulator and `check` missed it.** The simulator has no RocksDB, and the full disk of `check` fails writes without any free space to measure.

## The refusal preceded the alert

A second tester showed that the larger reserve exceeds the alert's 15% on a disk below about 20 GiB, so starts were refused without an alert or a log line. A node now exports `anabranch_disk_reserve_bytes`, and logs when
its disk becomes full. `AnabranchDiskAlmostFull` also fires a tenth of the disk above the reserve, which `alerts-test.yaml` checks.
