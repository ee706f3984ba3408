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
A leader therefore answers a read over 128 KiB with its size, and the calling node repeats the read once it has reserved that. Large pages are read twice.
The reservation also protects the leader's send queue. A response that this queue refuses is now reported at once, and no longer ends in a timeout.

A task has started when its size is known, so it cannot be repeated in that way. It is sent up to a higher limit, and released beyond it. A task is never
released once its response is written, because the worker may have it.

Each partition could return 1 MiB and one more run for a list. Partitions now share 4 MiB, and return only the sort key of a run that does not fit.

## Measured

`LargeCallsIT`, one run, with three nodes and the client on three cores: 1,000 reads of 2 MB all succeeded in 14 s, and 200 activities of 1 MB reached 64
pollers in 8 s with their set-up. A Go worker's 500 random results of 400 KB took 27 s from build to last workflow, and 200 compressible ones of 1 MB took 9 s.

## Not bounded in bytes

A load reserves 1 MiB and is charged its real size only afterwards, so 96 concurrent loads of states near 20 MiB can exceed a 1 GiB heap. This was found
by reading, and needs commits that are slower than those loads.
