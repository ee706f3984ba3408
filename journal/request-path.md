# Flattening the request path

## Problem

A cold step allocates about 300 KB and changes threads about 11 times. The aims are 60 KB and 4. Both are missed: the profile is flat, and the changes below gain about 3% of the CPU together, by their profiles.

## Profile

async-profiler 4.1 on one of three nodes of one site, at f888136b. The nodes and the load generator shared 4 cores, and ran `cold` with 2,500 workflows at about 1,900 steps/s, which saturated them.
It is one run: 15 s of CPU samples and 6 s of allocation samples. A sample counts for the innermost class of the project on its stack.

| Work | CPU, % | Allocation, % |
| --- | --- | --- |
| `RocksStore`, flushes and compactions | 25.6 | 2.1 |
| Netty and grpc-java below `ThreadedEventLoop` | 12.0 | 4.7 |
| `SlotFile`, `WriteBatch`, `StoredRows`, `EncodedEvents` | 7.8 | 31.4 |
| `Decision`, `TransitionApplier`, `SerializedTransition` | 2.4 | 4.9 |
| Two parses of each request, and `MessageElements` | 2.2 | 3.2 |
| `StartedTasks`, `LeaderCall` | 1.2 | 4.0 |
| `Envelope`, `FrameDecoder` | 1.1 | 8.3 |
| `TokenCodec` | 0.7 | 1.5 |
| `PendingCalls` | 0.6 | under 0.3 |

## Wrong guess

The engine's protobuf building and the second parse were expected to be large. Together they are under 5% of the CPU, and no method of the router or the engine has over 1%.
The store's classes allocate more than 60 KB by themselves, so that aim needs the new store first.

## Fewer copies and streams

254b347a, against 84334b0c. One profile each, as above, at 1,000 steps/s on 4 shared cores. The figures are shares of a node's samples.

| Change | CPU, % | Allocation, % |
| --- | --- | --- |
| A history joins its response as a rope (`StartedTasks`, `LeaderCall`, `Ropes`) | 1.8, then about 1.5 | 6.8, then 1.9 |
| Tokens are coded in one array | 1.2, then 1.0 | 2.5, then 2.3 |
| `KeyBuilder` without a stream | 0.4, then 0.4 | 1.9, then 1.6 |
| No streams in `listPauseInfo`, `findOperation` and `listActivityQueues` | 1.2, then under 0.3 each | 2.2, then under 0.4 each |

A signal with a request ID is now forwarded as it arrived. That was not measured by itself.
The totals do not show the gain: 9.3 and 9.7 s of CPU in 15 s, and 605 and 618 MB in 6 s. Other commits lie between the two, and the second profile has a metrics scrape of 3%.

## Protobuf's virtual calls

Interface and virtual call stubs take 5% of the CPU, and protobuf 15%. Three nodes of one cluster ran different variants at once, at 1,100 steps/s. One profile of 30 s:

| Node | CPU, s | Protobuf, % | Stubs, % |
| --- | --- | --- | --- |
| Unchanged | 19.6 | 15.3 | 4.9 |
| Forced inlining of `computeMessageSize`, `writeMessage` and `readMessage` | 19.5 | 15.8 | 4.2 |
| The jar of protobuf-java 4.36.1 | 18.8 | 15.0 | 4.3 |

Neither was kept. The script did not confirm that the restarted nodes had taken their jar and options, so this does not rule them out.

## Pacing and the length of a batch

A step waits for about a dozen loop cycles. A data loop reads its sockets, and sends its proposals, only when its task queue is empty or 256 tasks have run.
The guess was that shorter batches, or no pacing, would cut the p50, which [decides the main number](tail-of-cold-steps.md).
64b36180 switches the variants at run time, and 718b3769 removes it. Three nodes and the load generator shared 4 cores, at 1,300 steps/s, in five rounds of 4 s. The first round was still warming up, and is left out.

| Variant | p50, ms | p99, ms | µs per step |
| --- | --- | --- | --- |
| Default | 29, 28, 26, 19 | 98, 93, 67, 49 | 1,338 |
| Batches of 6 tasks, or a quarter of the queue | 31, 28, 23, 18 | 112, 80, 69, 54 | 1,351 |
| That, and a finished sync ends the pacing sleep | 28, 24, 21, 18 | 92, 92, 59, 49 | 1,346 |
| No pacing | 43, 24, 22, 18 | 168, 85, 64, 51 | 1,294 |
| No pacing of the client loop | 22, 40, 21, 20 | 262, 177, 71, 64 | 1,324 |
| Cycles of 2 ms | 25, 24, 22, 16 | 73, 65, 66, 41 | 1,346 |

This decides nothing. Each thread waited longer for a core than it ran, and a loop was about 29% busy, where pacing only begins. A second series, with one core per node at 800 steps/s, was as noisy.
The run on an idle machine failed, because `bench --cores` refuses `--phases`. No default was changed. Repeat it with 6 cores at 3,500 steps/s, and with 12 at 5,500.

## A second profile, without grpc-java's server and without packing

At d5a50784 with packing off. Three nodes of one site and the load generator shared three cores of a busy Intel Xeon guest. They ran `cold` with 3,000 workflows in a closed loop, at 1,400 steps/s.
It is 20 s of samples from all three nodes, two of which ran early forms of the [variants below](#the-jvm-and-protobuf-again).

| Work | CPU, % |
| --- | --- |
| Data loops: decisions, from the handler to the staged rows | 15 |
| Data loops: Raft, the write buffer, head rows and peer sockets | 15 |
| Data loops: dispatch, parsing, replies and waiting | 18 |
| Client loops. Of that, gzip has 2.3 and header decoding 1.5 | 22 |
| Background threads. Of that, the disk cache has 4.2 | 9 |
| The store's writer and flushes | 11 |
| The log's writer | 7 |
| Across the loops: protobuf; the kernel; futures; hash maps; clocks | 15; 10; 3; 2; 2 |

With three sites of one node, the origin log and its shipping took 2.8% of the active node. Metrics took 0.2%, and forwarding to another node about 3%.

### Most of a decision's time is cache misses

A throwaway timer around the leader's handlers recorded what had run just before on the loop. These are means for `RespondWorkflowTaskCompleted`, in µs.

| Before the call, the loop had run | Three nodes on three shared cores | One node on two cores, 1,000 steps/s |
| --- | --- | --- |
| No other call within 10 µs | 102 | 67 |
| At least 12 calls, the last of another method | 55 | 34 |
| At least 12 calls, the last two of this method | 26 | 30 |

That is why a step costs more at a low rate. The processor's counters were not available, so instruction misses were not told from data misses.
Sorting a cycle's calls by method was not built: in the closed loop, 78% of these calls already followed one of the same method.

Giving the data loop its own core was the next guess. It gained nothing: 715, 759, 750 and 775 µs per step, against 750, 734, 726 and 727 in alternating windows of the one node.

### Five small changes

Two nodes of one cluster ran the builds before and after. The figures are shares of 9 s of samples from each node, without RocksDB's threads, so 0.1 is about nine samples.

| Commit | Change | Before | After |
| --- | --- | --- | --- |
| 0b7c44f7 | The reading thread parses a head from the disk cache | 0.85 on the data loop | 0.93 on background threads |
| be2f951c | A local leader gets the parsed request | 1.51 | 0.59 |
| 31c1abd3 | The history is appended to a serialized task | 1.04 | 0.67 |
| 66cb1d0d | No streams, regular expression or empty slices | 1.96 | 1.29 |
| 375f5758 | Fewer futures; signal and activity responses stay serialized | 2.36 | 2.56: no gain shown |

They sum to 2%. In four windows of 8 s, the data loop took 402, 424, 418 and 403 µs per step before, and 399, 406, 406 and 398 after. The background threads took 8 µs more, and the client loop 2 less.
So the total, 0.5%, is within the noise, and the data loop gains 2%. Allocation fell by about 3% per step in one profile.

### The JVM and protobuf again

Each variant ran on one node, and on another node in a second cluster. The script started the nodes itself, with their class path and options. Each cell is the data and client loops' µs per step, in three windows of 15 s.

| Variant | First cluster | Second cluster |
| --- | --- | --- |
| Unchanged | 640, 635, 651 | 627, 616, 617 |
| The jar of protobuf-java 4.36.1 | 638, 631, 662 | 634, 670, 644 |
| Smaller compiled code: no loop unrolling, peeling, unswitching, predication or strip mining, and `-XX:-VMContinuations` | 625, 636, 644 | 611, 623, 601 |

The options gain about 1%, which does not justify nine of them. Neither variant was kept. Huge pages for one running node's class metadata and `malloc` heap changed its data loop by less than the noise.

## Not built

| Change | Upper bound from the profile, % of the CPU |
| --- | --- |
| Reuse the parsed request of a worker's identical polls. It would miss with thousands of workers | 0.8 |
| `PendingCalls` without a sorted set | 0.5 |
| Encode frames in the socket's buffer | 0.7 |
| Fewer lease checks per decision | 0.3 |
| Fewer log syncs at low rates | 10, at 1,000 steps/s |

A step of 550 µs needs a third less than today's 830. No list of such changes reaches that. Protobuf's 15% would need a state that is not a message, and encoders of our own for Temporal's events.

The variants of "Pacing and the length of a batch" were later run on 32 cores: see [socket-loops.md](socket-loops.md#loaded-loops-are-no-longer-paced).
