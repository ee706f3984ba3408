# Bounds and repair

Four findings of the [code review](code-review.md) and of the checker. Each has a test that failed before.

## A batch that exceeds a Raft entry

A batch above 60 MiB closed the session of its partition. Limits on one workflow cannot prevent that,
because many workflows share a batch.

| Option | Result |
| --- | --- |
| Propose early when the batch is large | A batch is also the unit of atomicity: head rows are written just before the proposal. |
| Larger frames | One entry of 200 MB delays the heartbeats behind it beyond the election timeout. |
| Split the encoded batch over entries, and apply them together | Chosen. |

The fragment size is a sixteenth of a log segment, 4 MiB at most. Simulations use segments of 16 KB,
so they split most batches, and the existing fault tests cover it. One deadlock was found by reading:
a member fetches rows only when it has applied all that is committed, which never holds if the commit
index is inside a batch whose end needs that member.

Rows are still copied whole, so a state and a transition have hard limits of 48 and 64 MiB. Segments
of the replication log were one per batch, and are now cut at 1 MiB.

## Incomplete requests

grpc-java shows partial messages only to a stream tracer. Closing the call from there frees nothing
until the client reads the trailers, but an exception from the tracer frees the buffers at once.

The first version had a gap that a test for trailing data exposed. grpc-java 1.86 holds the complete
message of a unary call until the client ends its stream, so releasing the charge at the end of the
message counted nothing. The methods are now bound as client-streaming, which delivers it at once.

## Many timers

Building the run after each event made protobuf copy the list of timers. The applier now collects
ended timers and removes them when the state is next read. The test counts allocation, not time.

| 16,000 timers started, then | Before | After |
| --- | --- | --- |
| cancelled | 70 KB per timer, 2.2 s | under 16 KB, 0.45 s |
| fired | 70 KB per timer, 0.49 s | under 16 KB, 0.24 s |

Times are single runs of the unit test on a loaded machine.

## A corrupt table file

The node exited, and repaired itself only if something restarted it.

| Option | Result |
| --- | --- |
| A loop in the launch script | Misses nodes that other launchers start, and hides the server's PID. |
| Replace the store under the running replicas | Every service holds state from it. That is a second recovery path, which would almost never run. |
| Close everything and start the node again in its process | Chosen. It is the recovery that every crash test exercises. |

One bad block still costs a copy of all the node's partitions. A failed sync still ends the process.
