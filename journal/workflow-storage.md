# Storage layout of workflows

## Problem

A step is two commits on three replicas at three sites, so each key per commit is paid 18 times.
The main job is also cold: a workflow is loaded for almost every step. The layout has to make both
the write and the load cheap, and a 2,000-activity fan-out must not write its state 2,000 times.

## Options for the state

| Option | Writes per commit | Cold load | Verdict |
| --- | --- | --- | --- |
| The state in every commit | transition and state | 1 get | Quadratic for a fan-out. Not built. |
| A row per pending activity and timer | transition and 1 to 4 rows | 1 scan | A second applier, and a switch rewrites them. Not built. |
| Transitions, and the state when they outweigh it | transition | 1 get, 1 scan, a fold | Chosen. Loading and rebuilding are the same fold. |

The head row does not hold the current tip. A load finds it by scanning the last segment.

## Changes after profiling

| Change | Evidence | Effect |
| --- | --- | --- |
| Head row every 32 KB or 8 states, not every 4 KB or 2 | Head rows were a third of the bytes of `warm` | An eighth as many by size. Cold loads lose nothing, because an idle workflow gets a current head when its timer row moves. |
| History pages sliced from stored bytes | `cold`: parsing was 6% of CPU, and serializing again part of another 14% | No event object is created for a forward page |
| A signal's ID read by key, in the read that loads the workflow | `cold`: the scan was 6% of CPU | A bloom filter answers it, and one background task is saved |
| Sealed head rows, with the events of the next sticky task | A load sought past the head and almost always found nothing | A cold step is two gets, and one seek only if the worker has evicted the run |

The last three were measured only together. They took `cold` from 2,770 to about 2,400 µs per signal
(one run each), and parsing and serializing history from 13% to 1% of its profile.

The first key of an input was (input ID, version, sequence), which needs a scan. Dropping the
sequence for all inputs is wrong: a reset repeats an ID within a version, and a fork between the two
occurrences would hide the first. Only a signal's first acceptance has the short key. A workflow with
any other kind of input sets a flag and scans.

In `warm` at 2,000 steps/s with one node per site, a profile of 3,072 samples put the whole update
pipeline at 11% of the active node's CPU, of which the engine's handlers were about 4 points and
state listeners 3.

## Timers

An exact timer row costs a delete and a put in most commits, because each task start moves the
deadline. The row is a hint instead: it moves only when the deadline becomes earlier, and is
corrected when it falls due. A busy workflow writes it once per 10 s.

The first idea was that standbys never visit rows. Then every hint is overdue at a failover, and
activation does work for each open workflow. So standbys move rows forward too, and park only those
that are really due. Memory holds the next 1,024 to 2,048 rows by count, not by time, so an idle
partition does not scan.

## One busy workflow ID

De-duplicating a signal needs a read. One read per signal in sequence would allow a few thousand per
second. Operations queue per workflow instead, one read serves up to 256 of them, and one loop task
runs at most 16.

10,000 signals of 256 bytes to one workflow without a worker, 1,000 in flight, on 3 x 3 nodes with
one partition, on a 32-core machine with a load average of 60 from other work:

| Burst | Time | Median signal latency of another workflow, before and during |
| --- | --- | --- |
| First, before JIT compilation | 2.12 s | 21 and 24 ms |
| Next seven | 0.57 to 0.90 s | 5 to 9 ms and 8 to 15 ms |

The target of 2 s is met. The other workflow is slowed about twofold while the burst lasts, which
misses the second half of the target. The probable cause is that both share Raft entries.

## Deleting rows

A purge deletes rows one by one. A range deletion per run would be less log, but 200 range
tombstones per second make RocksDB fragment them for every read. This was not measured.
