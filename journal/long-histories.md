# Long histories in the disk cache

## Problem

The user's shipments reach 2,400 events. Above 1,024 events, a workflow left the disk cache altogether: each wake-up read its head from RocksDB, and each replay scanned its
transitions. `large-store.md` saw the throughput fall to a third at that length, at 24 device reads per step. `LongHistoryBenchmark` shows the step by itself.
