# Memory outside the heap grew under long histories

- **Found by** the developers' load tests (models); see [large-store.md](../large-store.md).
- **Symptom.** Under `bench --workload cold --size 1500 --history-events 1500`, resident memory kept growing after the block cache was full, and the preparation never ended.
- **Cause.** Two. The preparation was [refused by the limit on signals](h16-signals-refused-without-delay.md). The memory was free space in glibc's 63 arenas: each reading thread
  allocates cache blocks in its own arena, and a freed block serves only that arena. The JVM's native memory and RocksDB's own counts were flat.
- **Fix.** `bin/anabranch` and local clusters give a server `MALLOC_ARENA_MAX=2`.
- **Test.** `ServerClassPathIT` checks only the variable. The evidence is one run each, with a heap of 400 MiB and 384 MiB for the store, on four cores that other jobs shared:

  | Arenas | Minutes | Store files, MiB | Anonymous memory, MiB | Of the allocator; free in it, MiB |
  | --- | --- | --- | --- | --- |
  | 63 | 21 | 395 | 1,153, and rising | 681; 415 |
  | 2 | 30 | 369 | 999, with a peak of 1,022 | 450; 166 |

  The first run was offered 1,000 steps/s and completed about 310 at its end. The second was offered 300, and completed 150 to 240. Both are within the 1,500 MiB of `docs/sizing.md`.
- **Rejected.** A trim returned 199 MiB once, but leaves the cause.
- **Cost.** Threads share two locks for allocations. That was not measured on a node with many cores.
