# A gRPC server without grpc-java's

## Problem

A profile of the cold step gave grpc-java, Netty's HTTP/2 connection handler and our adapter 141 of 700 µs, and 42 of 303 KB. A throwaway server with its own framing, and
without TLS, stream windows or budgets, had saved 19%. The condition for keeping a real one was 10%.

We also worked around grpc-java in four ways: a protocol negotiator to reach its flow controller, a tracer to see buffered bytes, unary methods declared as streaming,
and a marshaller that returned errors as values.

## Design

Commit caa96b46. `api.http2` has the stream states, flow control and timers. `api.grpc` has messages, statuses and budgets.

| Part | From |
| --- | --- |
| Reading and checking frames, HPACK, control frames, TLS | Netty |
| A response | One buffer and one promise, filled by Netty's `writeFrameHeader` and HPACK encoder. One flush per connection and loop cycle |
| Request headers | Two lists that each block overwrites. A value from HPACK's table caches its string |
| Deadlines | One timer per connection. It visits the streams at most every 20 ms |
| The calls that a shutdown must fail | The connections' stream tables, instead of a concurrent map with an entry per call |
| Health and reflection | grpc-java's services, behind `LibraryCall` |

## Result

An idle 32-vCPU AMD EPYC guest, three alternating runs against the parent commit. Each run has two closed-loop phases, and all results were right.

```sh
anabranch bench --cores 6 --dir sites --population pop --workload cold --driver protocol --pollers 256 --concurrency 384 --size 6000 \
    --rate 3500,0,0 --duration 9s --warm-up 14s --set resources.store-memory=192MiB --set resources.workflow-cache-size=8MiB
```

| At saturation | grpc-java | This server |
| --- | --- | --- |
| Active-site CPU per step, µs | 909, 972; 929, 923; 940, 960 | 845, 850; 804, 834; 833, 806 |
| Its median | 934 | 834, or -10.8% |
| Of that, the client loops, which also parse and route | 224-240 | 146-154 |
| Steps/s | 5,373-5,629 | 5,870-6,318 |
| Allocated per step | 251 KB | 219 KB |

The parts were not measured one by one. Nor were TLS and SDK workers.

| Conformance | grpc-java | This server |
| --- | --- | --- |
| h2spec | 138 of 145 | 145 |
| grpc-go's interoperability client: `empty_unary`, `large_unary`, `special_status_message`, `unimplemented_method`, `unimplemented_service`, `rpc_soak`, `channel_soak` | 7 of 7 | 7 |
| `GrpcProtocolTest`, written first | 25 of 25 | 25 |

Both tools ran against a listener with a temporary `grpc.testing.TestService`. They are not part of CI.
The scenarios `node-faults --seed 5` and `overload --duration 10s` passed on this server, as did the examples of the Go, Python and TypeScript SDKs.

## Options

None of these was built.

| Option | Why not |
| --- | --- |
| Netty's `Http2ConnectionHandler` below our calls | It keeps the stream objects, the byte distributor and the promises that the profile showed. Its default of 200 resets in 30 s can close a worker's connection that cancels its polls |
| `DefaultHttp2FrameWriter` for responses | By its source, two buffers and three promises for each of a response's three frames |
| One buffer for all responses of a cycle | After a failed write, nobody knows which trailers reached the socket. A task must be offered again exactly if they did not |
| Cached bytes of the response headers | They change with HPACK's table, and the encoder needs only four lookups |
| Client connections on the data loops | The throwaway server gained 4 points from it. It needs its own measurement, together with the loop counts |

## Wrong guesses

- The first version passed every outcome through the loop's queue. All requests of one read were then dispatched before any response was charged, and
  `refusesAConnectionThatDoesNotReadItsResponses` failed. A response that is ready is now written at once.
- The throwaway server's 19% was of a step without a disk, compaction or standbys. This one saves about 100 µs where that one saved about 135.

## What clients see differently

- A call that passes its deadline ends with `DEADLINE_EXCEEDED`.
- A message over 4 MiB is refused at its prefix, also if it is compressed.
- A health or reflection request can have 8 KiB.
