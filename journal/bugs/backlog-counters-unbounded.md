# The counters of waiting tasks had no bound

- **Found by** a tester (a model), by reading. Its 612,000 queues did not exhaust the heap, and no crash was reproduced.
- **Cause:** each queue, priority and percentile with a waiting task has a counter in each partition. Clients choose the first two, and each new leader rebuilds the counters from disk, so a crash would repeat.
- **Fix:** the counters get an eighth of the heap. A partition that exceeds it drops its counters, and scans again each minute. That is the state that it already has before its first scan, so statistics get `UNAVAILABLE` instead of a count that is too low.
- **Rejected:** refusing new queues, because standbys and new leaders cannot refuse stored rows. One counter for all further queues, because a count would be silently too low.
- **Test:** `BacklogCounterMemoryTest`. It checks the suspension, a dispatch during it, a restart and the recovery. It does not measure the heap, and the 500 bytes per counter are an estimate.
- **Cost:** one namespace with too many queues suspends the statistics of all. With 1 GiB that takes about 240,000 counters, such as 14 queues with 100,000 waiting tasks each on a node that leads 170 partitions.
- **Why the simulator missed it:** it has few queues.
