# Flattening the request path

## Problem

A cold step allocates about 300 KB and changes threads about 11 times. The aims are 60 KB and 4. No change has been made yet: this is the profile to start from.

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
