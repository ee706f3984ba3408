# The memory of large calls

## Problem

Admission counted only requests. A thousand reads of a history with a 2 MB input exhausted a 1 GiB heap. Lists shared an unbounded queue with workflow
loads. grpc-go interleaves its streams, so 200 results of 1 MB reached the limit on incomplete requests before any was complete. A poll's response could
be refused after its task had started.

## Requests

| Option | Result |
| --- | --- |
| A higher limit | Not built. A worker has 1,000 activity slots, and a result can have 2 MB |
| Delay `ServerCall.request` | Not built. grpc-java hides a message's length until then, so small calls would wait behind large ones, and it has one window size for streams and connections |
| Stop reading the socket | Not built. Interleaved requests would never complete |
| Replace Netty's flow controller | Used. It reads the length from the first frame, and opens the stream's window once that is reserved. It needs grpc-java's internal negotiator interface |

A request in one frame costs two look-ups. One over 64 KiB costs a round trip. A compressible request passes flow control at once, so it stays compressed
until a second budget admits its declared size. A query or an update leaves that budget when it begins to wait, because the worker's answer needs the same
budget. A stalled sender loses its share of the node's budget after 2 s.

## Responses

The size of a response is unknown until a leader has read it. Reserving the maximum would allow a few dozen concurrent reads, and none of the 100,000 waits.
A leader therefore answers a read over 128 KiB with its size, and the calling node repeats the read once it has reserved that. Large pages are read twice, except [those whose token has an estimate](long-histories.md#every-large-page-was-read-twice).
The reservation also protects the leader's send queue. A response that this queue refuses is now reported at once, and no longer ends in a timeout.

A task has started when its size is known, so it cannot be repeated in that way. It is sent up to a higher limit, and released beyond it. A task is never
released once its response is written, because the worker may have it.

Each partition could return 1 MiB and one more run for a list. Partitions now share 4 MiB, and return only the sort key of a run that does not fit.

## Measured

`LargeCallsIT`, one run, with three nodes and the client on three cores: 1,000 reads of 2 MB all succeeded in 14 s, and 200 activities of 1 MB reached 64
pollers in 8 s with their set-up. A Go worker's 500 random results of 400 KB took 27 s from build to last workflow, and 200 compressible ones of 1 MB took 9 s.

## Large states

Loads were limited to 96, whatever their size, and those of timers and replication were not counted. Reading had suggested that only slow commits
made this dangerous. It had missed a second cause: a cache evicted only when another workflow arrived, so each of 128 partitions kept one state of any size.

| Option | Result |
| --- | --- |
| A row with the state's size | Not built. Every load would need another read, and old data has no such row |
| Wait for memory on the reading thread | Not built. Small loads would have no thread left |
| Abort a load beyond 128 KiB, and repeat it with a reservation | Used, for every load of the cache. A small load costs a subtraction per row, and a large head row is read twice |
| Never cache a state above the partition's share | Not built. With 128 partitions, a busy workflow of 500 KB would be loaded for every call |
| Keep such states for 500 ms, within a budget of the node | Used |

A repeated load reserves 40 of 128 MiB, because the size of the transitions to fold is unknown. It is then charged its estimated heap size until its commit.

One node with 128 partitions and a heap of 1 GiB shared three cores with the client. Each workflow had ten pending activities of 2 MB. One run each:

| Calls | Before | After |
| --- | --- | --- |
| Create the workflows, one after another | `OutOfMemoryError` | 63 in 100 s, with at most 288 MB after a collection |
| Describe those 63 at once, after a restart | `OutOfMemoryError` after 48 | All succeeded in 2.6 s |
| Read their histories at once | Not run | All succeeded in 4.7 s. Two full collections left 124 MB |
| Signal them at once | Not run | 29 succeeded. Commits then took 10 s, and the rest got `UNAVAILABLE` |
| 80 lists at once | Not run | 35 succeeded in 40 s. Not profiled |

## Mixes on three nodes

Three nodes with heaps of 1 GiB, 128 partitions and 18 background threads shared three cores with the client. Each mix ran once.
We expected unreserved rows, reports and growing states to kill a node. None did, although they slowed the site badly. Three other mixes did, and a fourth with a smaller heap.
A heap dump at `OutOfMemoryError`, summed by path from the roots, found causes that reading had missed.

| Mix | Before | Change | After |
| --- | --- | --- | --- |
| Ten activities, each with 250,000 empty payloads | A node died: a parsed payload takes hundreds of bytes | Count elements before parsing, limit them, and charge them | Refused |
| 9,000 history reads of 200 earlier runs with a memo of 2 MB | All nodes died: each queued read held its own copy of the run | A queued read keeps only IDs, and a large run is read with a reservation | At most 43 MB after a full collection |
| 15,000 history reads of 90 workflows of 20 MB | A node died: queued reads held 700 MB of evicted states | The same, and such states are charged to the budget of large loads | At most 259 MB, in two runs that had created only about 32 workflows in time |
| 30 resets of 20 MB at once | 15 succeeded, with 16 full collections | Reserve four times the history | All succeeded |
| Signals to 40 workflows of 20 MB (30 after the change) | 79 succeeded in 39 s, and leaders changed | Charge growth at once, hold calls during a forced eviction, and write no head while the workflow is in use | 925 in 26 s, with no error |
| Growth, signals, resets, reads and polls together, with a heap of 700 MiB | A node died: timers held 290 MB of closed sessions' caches, and 94 MB of delivered tasks | Drop both references | See below |

A limit on the length of each list would not have bounded a state, which has thousands of lists. Walking parsed messages by reflection
would have slowed every transition. The count therefore reads the serialized bytes, and only of requests over 1 KiB and rows over 2 KiB.

Reports now run three at a time per node.

## Mixes at full size, timers and other sites

The set-up was the same, with the stated sites and nodes. Payloads were zeros unless stated. Each line ran once unless stated, often beside a build.
Three more mixes killed a node. In each, a limit held per partition, and a node has up to 128 of them.

| Mix | Nodes | Before | Change | After |
| --- | --- | --- | --- | --- |
| 9,000 workflows of 120 KB whose timers fire together | 1 | The node died: 721 MB of loaded states waited for the loops | Timers and prefetches share 512 loads per node | 258 MB after a full collection |
| Two sites catch up on 400 starts of 4 MB and 200 random ones of 2 MB | 3 x 1 | Both standbys died: 794 MB of received segments | A sender has 32 MiB per site, from the read until the segment is stored | No full collection. Caught up in 54 s |
| A forced failover to a site that lacks 256 starts of 4 MB | 3 x 1 | The target died: 720 MB of fetched segments | A large segment is fetched again with a reservation | No full collection. Writable 19 s after the command returned |
| 15,000 history reads of 90 workflows of 20 MB | 3 | | None | 308 MB after a full collection. Only 12 reads met their deadline of 20 s |
| Growth, large signals, resets, 3,000 reads, 2,000 descriptions, 1,000 lists, 1,000 queries and 200 polls, on 40 workflows of 20 MB | 3 | | None | 813, 900 and 544 MB after a full collection, in three runs. Most calls timed out, and leaders changed. All calls succeeded afterwards |
| Timers of 30 workflows of 20 MB | 3 x 1 | | None | No node died |
| 480 update calls, signals and polls on 30 workflows of 20 MB, while no second site confirms | 3 x 1 | In the simulator, each call kept its own copy of the state | The call keeps only what its response needs | 469 MB after a full collection |
| A paused follower catches up on 200 starts of 4 MB | 3 | | None | No full collection |

A single node survived the mix of eight kinds with 702 MB. On three nodes it exhausted heaps of 600 and 620 MiB. The dump had no dominant holder: ten budgets held 20 to 95 MB each.

For catch-up we considered a budget at the receiver. Refusing a segment makes the sender read and compress it again every 200 ms, and
queueing it keeps its bytes. The sender's budget counts uncompressed bytes, so it bounds both sides. Segments from the log's tail in memory
do not wait. The tails of a partition's namespaces now share 512 KiB, because each stayed full while a site was down.

Small calls did not become slower. Three sites of one node started workflows with one activity and one timer, in three alternating runs of 6 s after a warm-up of 6 s:
2,957, 2,815 and 3,132 before the limits on timers and senders, and 3,513, 3,515 and 3,263 after. Such short runs show no more than the absence of a large loss.

Creating 90 workflows of 20 MB had taken 67 s, and later ran at a third or a quarter of that rate. We suspected forced evictions, and were wrong:
there were about 1.3 loads per workflow. A local cluster's store has 96 MiB, so nearly every workflow caused a flush. Compaction took a quarter
of the three cores, and two nodes were evicted for slow syncs. New leaders then opened slowly, because a seek decompresses a block in each file.
With the default of 512 MiB, 40 workflows took 21 to 30 s in four runs. We did not time the earlier code again. Blob files would keep large values out of those blocks, and were not tried.

## Not bounded in bytes

The store returns a row before its size is known, so each background thread can briefly hold one unreserved row. There are 4 to 18 of them.
A client's large load keeps its one of the 96 slots while it waits, so 96 of them delay small loads. A standby keeps a segment after its sender's call has timed out.
A follower holds each partition's unapplied batch, which only the leaders' budgets bound.
The budgets are separate, and their sum exceeds 1 GiB.
