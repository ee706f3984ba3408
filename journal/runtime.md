# Event loops and the RocksDB store

All figures are from a shared 32-vCPU machine with other work running.

## Event loops

Raft groups, polls and calls create and cancel many timers, and 90 nodes must share one machine.
`ScheduledThreadPoolExecutor` takes a lock for every task and puts plain tasks through its timer
heap. Netty's loops would tie partitions to socket threads. The loop is therefore a JCTools MPSC
queue and an indexed heap that removes a cancelled timer at once. Keeping sockets off the loops was a
mistake, which [socket-loops.md](socket-loops.md) corrects.

Timer deadlines are rounded up by at most 3% to a power of two, so that timers of different groups
share a wake-up. Its gain alone was not measured.

A wake-up costs far more than a task. With one empty task every 100 µs from another thread, three
alternating runs:

| `minLoopCycle` | Loop CPU per task | Mean delay |
| --- | --- | --- |
| 0 | 16.8, 15.9, 14.9 µs | 44, 45, 38 µs |
| 1 ms | 4.3, 4.2, 3.9 µs | 570, 577, 559 µs |

A step passes a data loop several times, so the cycle is off by default. It is for deployments in
which many nodes share few cores.

## Write batches: a wrong guess

The guess was that one JNI call per key is a large part of a RocksDB write. Commit 2cdc87d built
RocksDB's serialized batch format in Java and crossed JNI once per batch. Thread CPU per put, for
batches of 20 random 24-byte keys with 300-byte values, four alternating runs:

| Batch | µs per put |
| --- | --- |
| Serialized in Java | 2.65, 3.12, 3.28, 2.12 |
| `WriteBatch.put` | 3.05, 2.83, 3.02, 2.38 |

The difference is below the noise: the cost is the insertion into the memtable's skip list. The
commit "Use RocksDB's own write batch" removed the encoder. Fewer keys per commit is the lever.

## Memory

One budget sizes the store. Up to half is four memtables, and the rest is a block cache that also
holds partitioned indexes and filters, so memory does not grow with the data. The native library is
extracted into the store's directory, because RocksDB's default leaves a 17 MB temporary file
behind after each SIGKILL.
