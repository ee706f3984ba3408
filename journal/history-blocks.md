# History blocks

## Problem

At 600 GB per node, RocksDB rewrites each step's history at seven levels. A model gave 23 KB and 186 µs per step and replica, and `large-store.md` measured 57 KB per step at 18 GB.
The [page files](page-files.md) let a service keep bytes in one place. The question was what to put there, and when.

## Options

| Option | Page I/Os per cold step, nine replicas | Outcome |
| --- | --- | --- |
| A. Head and history in pages, rewritten at each step | About 10, computed | Not built. The test machine's disk does 75,000 I/Os per second for all nodes together, and page writes queue ahead of log syncs. At 5,000 steps/s, A would take two thirds of that. |
| The open frame inside the head row, and full pages written once | About 2, computed | Rejected on paper: 3 KB of incompressible head per step pass through RocksDB, which is no less than today |
| **B. New transitions stay rows, and a background job packs them** | Under 1 at 32 KiB, computed | Chosen |

B has other advantages. Packing is optional for correctness, because readers merge rows and blocks. So the migration of old data is the same job, a lost request harms nothing, and no request waits for a page.
The simulator's ledger still sees every transition as a row.

## Measurements

`cold` with 8,000 workflows of 150 events on 6 cores, closed loop, one run each. The store is so small that compaction is cheap, so this shows the cost of packing and little of its gain.

| Packing | Steps/s | Active µs | Store writer | Reads and packing | Page writer | Flush and compaction | Standby µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Off | 4,582 | 1,092 | 80 | 114 | 0 | 154 | 467 |
| At 8 KiB | 3,861 | 1,253 | 148 | 175 | 41 | 50 | 625 |

The host was disturbed in the first run, though little in that phase. These pages were still written without AIO.

## Wrong guesses

- **Packing at 8 KiB would cost what it saves.** It cost 160 µs more. The deletion of packed rows makes every replica read and rewrite the extent, and that read merges operands from many files.
  The costs are per packing, and the gain depends on the share of bytes that leave RocksDB. Histories at full scale average 250 KB or more, so 32 KiB keeps about 94% of them out for a quarter of the packings.
- **The reclaimer would not notice.** It compacted the whole store after deletions of a quarter of its size, and packing deletes all that is written. Writes now offset deletions.

## Not done

- The head is still a row, so a wake-up without the disk cache reads the head, the extent, the block's row and the block. The disk cache therefore stays.
- Extents still hold the unpacked rows. A deletion of a whole extent without a read would remove most of the store writer's extra cost.
- Old workflows that take no further steps are not converted. Snapshots between sites still send transitions, not frames.
