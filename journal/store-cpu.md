# The store's CPU per step

## Problem

Nine replicas store each step, and a standby site cost 370 to 420 µs per step against a target of 200. The plan was to cut a step's 8.8 rows to about two.

## Method

A program parsed the log segments of 101,609 real `cold` steps, and replayed them into `BufferedStore`, `ExtentStore` and RocksDB with 192 MiB of memory, with new workflow hashes in each pass.
It read each thread's CPU time. On a shared machine, successive runs differed by 10%, so the variants ran at the same time.

| Table | Rows per step | Key and value bytes per step |
| --- | --- | --- |
| Transitions | 3.90 | 2,165 |
| Origin log | 1.31 | 204 |
| Unsealed slots | 1.02 | 56 |
| Signal IDs | 1.00 | 118 |
| Head | 0.93 | 587 |
| Visibility, for one run per 31 steps | 0.65 | 93 |
| Others | 0.05 | 7 |
| **Total** | **8.9** | **3,230** |

**A full workflow cache adds rows.** With 2 MiB for 64 concurrent steps, workflows were sealed in mid-step: 2.3 heads and 1.4 timer writes per step. With 384 concurrent steps, 3.8 and 2.3.
The default cache is a quarter of the heap, but a benchmark with a cache of a few MiB can pay this at saturation.

## Changes

µs per step and replica, in two runs. Each row includes those above it.

| Change | Applying thread | Store writer | Flush | Compaction | Total |
| --- | --- | --- | --- | --- | --- |
| Before | 8.1; 7.7 | 24.2; 23.1 | 10.7; 9.5 | 12.8; 13.0 | 55.8; 53.3 |
| A hash table in place of the skip list, sorted per table when a scan needs it (8368eb34) | 4.5; 4.2 | 24.3; 23.1 | 10.8; 10.0 | 12.8; 12.3 | 52.5; 49.6 |
| A buffer of 1 MiB in place of 256 KiB (9f7d5704) | 5.2; 5.0 | 18.1; 17.1 | 10.1; 9.0 | 11.4; 12.5 | 44.8; 43.6 |

The log keeps its 8.9 rows. The larger buffer merges more of them, because a step's transitions, slots and applied indexes more often fall in one batch.
With the skip list it gained nothing: at 1 MiB the writer fell from 19.6 to 15.9 µs, and the applying thread rose from 10.0 to 13.2. At 4 MiB they took 14.7 and 13.7.

**The disk cache** took 15% of a node with one replica. Its writes now go to Linux AIO in batches, on a thread of their own, and its checksum no longer copies the history (766f75ac). The two were not measured apart.
Two such nodes, with and without all three commits, ran `cold` at the same time on three shared cores, in a closed loop. One run, four overlapping phases:

| µs per step | Before | After |
| --- | --- | --- |
| Reads and writes of the disk cache, and other reads | 63; 63; 68; 59 | 50; 46; 50; 50 |
| Store writer | 21; 22; 23; 22 | 15; 15; 15; 16 |
| The whole node | 555; 531; 631; 521 | 569; 507; 559; 553 |

The whole node's gain is below the noise. An earlier pair at a fixed 700 steps/s, whose builds also differed in other commits, had 77 to 86 µs against 76 to 82 in the first row, and 834 to 908 against 880 to 1,054 in the last.
The parts add up to about 45 µs at an active site and 30 µs at a standby. Neither sum was measured on three replicas.

## Why a standby stays above 200 µs

Three replicas take 130 µs for the store alone on a tree of 0.5 GB, and compaction rises to 100 µs each in the shape of 40 GB ([history-blocks.md](history-blocks.md#which-histories-are-packed)).
The rest of a standby's leader is flat. In a profile of a site of one node, with packing:

| Work | Share |
| --- | --- |
| Folding, with the indexes | 21% |
| Store writer | 11% |
| Parsing transitions | 9% |
| Loading heads | 7% |
| Write-ahead log | 7% |
| Reading and compressing for packing | 4% |

| Not built | Reason |
| --- | --- |
| Shipping heads in place of the fold | It changes the protocol between sites, and the fold also detects forks. An earlier ablation without any fold still took 160 µs, before compaction |
| No row for a signal's ID | Reconciliation reads these rows too. They are one of about three keys per step that compaction keeps |
| Other options for RocksDB | LZ4 is a third of both flushes and compactions, and [its acceleration](compaction.md#wrong-guesses) had gained nothing. No other frame has 8% |

## Wrong guesses

- **The number of rows is the cost.** Extents and the buffer already merge most of them. The bytes pass through every level, whatever their keys.
- **A larger buffer is free.** It was only once an insertion no longer searched it.
