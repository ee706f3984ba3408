# The write-ahead log, catch-up and backups

Figures are from a shared 32-vCPU machine with ext4 and heavy other load.

## One log, and what a sync costs

All groups of a node share one log, so that one sync serves them all. Loops only assign positions; the
writer thread serializes and checksums. A C program timed 1,500 writes of 14 KB, each with `fdatasync`, in
three alternating runs:

| File | CPU per sync | Wall time per sync |
| --- | --- | --- |
| Appended to | 196, 203, 210 µs | 698, 661, 679 µs |
| Zero-filled 256 KB ahead | 91, 93, 83 µs | 310, 307, 288 µs |
| Reused | 80, 77, 73 µs | 274, 270, 245 µs |
| Reused, with `O_DIRECT` | 68, 67, 65 µs | 266, 262, 274 µs |

Zero-filling came first. Reuse followed, less for its CPU than because zero-filling writes every byte
twice. It needed no change of format, because a record's checksum covers its position. `O_DIRECT` was left
out at first, because it seemed to save 1% of a node's CPU.

That test wrote back to back, and still called `fdatasync`. In a ten-node site the writer was 14% of the
profile. A second program wrote 1,500 bytes every half millisecond, on a loaded machine:

| Write | CPU per sync | Wall time per sync |
| --- | --- | --- |
| Through the page cache, then `fdatasync` | 260, 202, 142 µs | 1,946, 1,940, 451 µs |
| `O_DIRECT`, then `fdatasync` | 207, 191, 104 µs | 1,953, 895, 308 µs |
| `O_DIRECT` and `O_DSYNC` | 133, 123, 114 µs | 527, 411, 334 µs |

The log now uses the last where the file system allows it. In nodes, the writer's CPU per step fell from 853
to 737 µs at 300 steps/s, and from 55 to 43 µs at 3,000, in two alternating runs each. The first version made
every 256 KB a synchronous write, which would have limited a disk with 10 ms syncs to 25 MB/s. A batch above
1 MB is now written in parts and synced once. The log no longer occupies the page cache, so a member that
catches up causes disk reads.

## The start of a segment

The writer used to sync the new header, rename the spare file, sync the directory and replace the head file, which is two more syncs. All replicas of a group have nearly the same log, so they did that together.
Without a spare file it also grew the segment, with a commit of the file system's journal every 256 KB. Each new segment forced a flush of RocksDB, however little its memtable had.

| Change | Effect |
| --- | --- |
| The writer only writes the header, into a file that keeps its spare name. Another thread renames it, and a start finds it by its header | A sync that starts a segment took 3.4 to 20 ms, median 5.7, and now 1.4 to 4.4, median 1.7 (`DiskBenchmark`, 12 segments each, shared machine) |
| That thread fills a spare file with zeros when a segment is half full and there is none | Only the segment after a start grows. Its syncs took 4 to 9 ms, and others 0.3 |
| A checkpoint follows three segments, and the node's name shifts the first | A third of the forced flushes, at different times on the replicas. A start replays up to 128 MiB more |

Two mistakes, both found by the simulator: a named segment can follow one that has a spare name, and a member's reads of the log waited for the syncs of the renames while one thread did both.

## The writer's wait for a processor

A sync wakes the writer at least twice, and on a busy node it can wait for another thread's time slice each time. From Linux 6.12 on, `sched_setattr` lets any thread ask for a shorter slice, with which it
preempts others when it wakes. A C program wrote 16 KB with `O_DSYNC` on two cores, beside three threads that were each busy half of the time. Three alternating runs, in µs:

| Slice | Mean | p90 | p99 |
| --- | --- | --- | --- |
| Default | 993, 982, 1,260 | 3,138, 3,171, 3,576 | 6,016, 6,516, 7,259 |
| 100 µs | 290, 371, 359 | 448, 576, 670 | 2,413, 3,437, 2,933 |

It has not been measured in a node, and nodes do not use it. The candidates are the threads `wal-writer` and `background`, from `ThreadedRuntime.createThread`.

## Torn or corrupt

Each record names the offset up to which the file was synced before it. Invalid bytes are a torn tail
unless a record of a later batch follows. Each segment names the end of the previous one, which reveals a
lost tail in the middle of the log.

After corruption the node keeps the prefix only. Skipping the damage would keep more, but a lost
truncation could then attach new entries to stale ones. A prefix is just an old disk, which consensus
handles anyway.

## Applying entries

Writing to RocksDB was 13% of a node's CPU, and two of three replicas write rows that nobody reads.
Followers now apply after 96 KB or 2 s. Replaying 89,207 entries of the warm workload, 905 bytes on average,
into a real store gave these µs per entry in three alternating runs:

| | Loop thread | Process, with flush and compaction |
| --- | --- | --- |
| Four entries per batch | 6.3, 6.4, 4.4 | 9.1, 9.2, 7.2 |
| Deferred | 3.2, 2.8, 4.2 | 5.2, 4.6, 6.1 |
| Deferred, merged by key and sorted | 2.9, 2.5, 4.1 | 5.6, 4.3, 6.2 |

Deferring is nearly all of the gain. Merging was expected to matter most, and saves 2 to 10% of the loop's
time. In whole nodes the share of applying fell from 12.7% to 5.9% in one pair of profiles and from 11.8% to
9.0% in another. The machine's load made CPU per step useless for that comparison.

Two ideas were not built. Leaving the applied index out of the leader's batches would save under 1%, by
the profile, and the rows would no longer be the state at a known index. Sending to the second follower
lazily would save frames, but a commit could no longer take the faster of two followers.

## Copying state

The plan was to send SST files. Rows are copied instead, so the same code runs in the simulator, and one
store serves all groups without ingestion. The cost is that they pass through the memtable.

A snapshot held for the whole copy would pin the leader's log and be lost with its leadership. Entries are
blind writes, so none is needed: the member follows the log from the start, takes each chunk from the
leader's current state, and is exact once it has applied the newest chunk's entry. The cursor also copies
rows that were written after the start, so the transfer rate must exceed the write rate; a test with a
slow link showed that by never finishing.

On three local processes with 128 partitions at 1,500 steps/s, a node that was down for 60 s caught up
from 240 MB of log with no transfer, and was ready 7 s after its restart command. A wiped node copied
317 MB and was ready after 9 s. The same test at 10,000 steps/s was not run here. It would need about
1.6 GB of the 4 GiB that is retained.

## Backups

Copying each node's directory would store three replicas, at three moments, tied to the placement.
Independent snapshots of the partitions could lose a message between workflows: the sender's snapshot says
delivered, and the receiver's is earlier. So every leader stops applying from its snapshot until all are
open, then confirms that it still leads.

A restore founds each group with the backup's rows as its state in term 0. Only the first founder imports,
and the ordinary transfer supplies the others. The site's metadata is left out on purpose: the site then
registers as a new incarnation and gets new failover versions. Under load, a backup of 102 MB took 10 s
with the JVM's start, and three empty nodes were ready 8 s after they started from it.

## A livelock in moving uncommitted entries

One simulator seed in 100,000 stalled a partition for good. A burst left more uncommitted entries than `retained-log-size`, so every
checkpoint moved them to the newest segment. That made them unsynced again, and the disk needed longer than the second between two
checkpoints. Entries now move only while all of them are synced. The seed had a retained log of about 1 MiB at most; the default is 4 GiB.

That ended the stall, but not the I/O: a group without a quorum still rewrote such entries after every sync, because the rewrite itself
filled enough segments to expire its own start. Measuring from the end of the last rewrite would not stop several groups from expiring
each other. The node now counts the bytes that all its replicas rewrite, and a replica rewrites again only after the log has grown by
`retained-log-size` without them.

The code for the time slice is 5eb59944, removed in da9fdaf9. That code never ran in a node, and an earlier trial showed no gain ([socket-loops.md](socket-loops.md)).
