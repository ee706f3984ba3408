# Histories in extents

## Problem

Half of all cold steps send the worker a whole history. With one RocksDB row per transition, that is a
scan of about 75 rows, which were written hours apart and so lie in every level and in every file of
level 0. A scan opens an iterator on each of them, and crosses JNI twice per row. Compaction compares and
re-encodes each row's key of about 60 bytes at every level.

## Options

| Option | A history read | A step writes | Outcome |
| --- | --- | --- | --- |
| One row per transition | A scan over all levels | Two or three rows | Before |
| **One value per workflow, extended by RocksDB's append operator** | One lookup, which Bloom filters serve | One operand | Chosen (dd284ef) |
| A file of extents at the leader only, as a cache | One `pread` | The rows, and the leader's file | [Added later](#the-disk-cache) (ffad8dfa) |
| A file of extents as the only copy, updated in place | One `pread` | A random read and write on every replica | Not built; an [append-only form](#append-only-files-as-the-only-copy) was rejected |

The two file variants were at first rejected by reasoning alone. The cache is empty
after a change of leader or a failover, which is when reads matter most, and it doubles the leader's
footprint. The file as the only copy loses compression across events, and needs its own allocation,
checksums, snapshots and crash recovery. It would remove compaction of histories, though, which the chosen
design does not.

## Design

Extents are below the `KeyValueStore` interface. The log, state transfers, backups and replication still
see rows, so none of their formats changed, and each node migrates by itself. The migration adds
references to the old rows and moves no data.

The head stays a row of its own. It is replaced at every step, and inside the extent it would turn each
append into a rewrite. A step with a cache miss at the worker is therefore two lookups, not one.

A row above 32 KiB stays a plain row, and an extent above 512 KiB spills to plain rows. Otherwise one page
of a history of 50 MB would read all of it.

## Result

[cold-steps.md](cold-steps.md#the-gain-of-each-change) has the runs. CPU per step went from 1,786–1,859 µs to
1,721–1,906 µs, which is no change. The median latency was lower on three of four machines. The guess was a
gain of about 300 µs.

The likely cause is that an extent is contiguous only after compaction has merged its operands. In a
benchmark each workflow takes a step every few seconds, so a lookup still visits most files of level 0.
Workflows that take a step every few hours would find theirs merged. That was not measured.

## The disk cache

With extents in RocksDB, its two lookups were still 10% of a node's CPU with every block in the page cache. Turning rows into
a response allocated another 30% of a step's bytes. The earlier reasoning against a cache was wrong about the gain.

The cache is a second tier of the memory cache: a workflow is in one of them, never in both. That needs no invalidation and
no recovery. A slot holds the events in wire format and then the head, so a step rewrites only its last pages.

| Measure | RocksDB alone | With the cache |
| --- | --- | --- |
| Background threads, % of a core, on two nodes of one site at 1,500 steps/s | 23 | 6 |
| The same on 4 cores at 4,500 steps/s, with the page cache evicted | 60 to 64 | 17 |
| Disk reads per step, with those of compactions | 2.2 to 3.0 | 0.85 without a compaction, up to 2.2 with one |

- **A circular log** was the first design. It needs no free lists, but its file grows to the limit whatever it holds.
  Slots of 1, 2, 3, 4, 6, 8, ... pages follow the live size.
- **The page cache** read ahead into other workflows, and wrote the scattered pages in bursts. The file now bypasses
  it (276b0209). That did not remove the stalls that it was meant to remove; [cold-steps.md](cold-steps.md#the-tail) has their cause.
- **A review** found that a switch to a shorter branch halted the node, because the write skipped a prefix that no longer existed.

## Append-only files as the only copy

RocksDB's blob files are such a store, with its recovery, checksums and snapshots (39ef0ebf, removed in 76ea56df). One run each of a
synthetic cold pattern: 1.8 million steps on 60,000 workflows, with 96 MiB of store memory and a warm page cache.

| Histories | µs per step written | Bytes written per step | Store | Reads per history |
| --- | --- | --- | --- | --- |
| Rows in the tree | 48 | 5,488 | 1.9 GB | 12.7 |
| **Extents in the tree** | 47 | 4,715 | 1.3 GB | 2.5 |
| Rows in append-only files | 48 | 4,106 | 3.0 GB | 31.1 |
| Extents in append-only files | 54 | 5,348 | 3.6 GB | 1.4 |

A history is either rewritten, and then contiguous, or left in place, and then scattered. Neither form saves CPU, and both more
than double the disk. The store sizes include garbage that a longer run would collect.

## At 600 GB per node

These are extrapolated, for a million led workflows of 200 KB with their closed runs.

| | Extents in the tree, with the disk cache | Append-only files |
| --- | --- | --- |
| Index memory | Up to 48 MB, beside the block cache | The block cache |
| Disk | 600 GB, and up to a quarter of the free space. The hit rate is the share of open workflows that fit. | Over 1 TB |
| Freeing space | Compaction. A slot is reused at once, and a mostly empty file is deleted. | Rewriting the oldest files |
| Backup and replica transfer | Unchanged: they copy rows | The same, with scattered reads |
| After a change of leader | Each workflow's first step reads every level | No change |

A history above 1,024 events was at first not cached; see [long-histories.md](long-histories.md).
