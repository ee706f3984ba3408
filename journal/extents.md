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
| A file of extents at the leader only, as a cache | One `pread` | The rows, and the leader's file | Not built |
| A file of extents as the only copy, updated in place | One `pread` | A random read and write on every replica | Not built |

The two file variants were rejected by reasoning alone, so their numbers are unknown. The cache is empty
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
