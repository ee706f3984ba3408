# The client protocol

## Problem

A workflow engine is used through its SDKs. Deterministic replay, worker polling and retries in several languages are more code than
the server, and users must be able to trust them from the first day.

## Options

| Option | For | Against |
| --- | --- | --- |
| Our own protocol and a Java SDK | One stream per worker could carry tasks and results, at a fraction of the cost of a unary call. Tokens and caches could know about branches | One language, no CLI or UI, no independent tests, and existing workflow code must be rewritten |
| Temporal's public gRPC API | Unmodified SDKs in seven languages, a CLI, a UI, a reference server, and several hundred integration tests that we did not write | Three or four unary calls per step. Behaviour that no document states. SDK caches that know nothing of rollback |

We serve Temporal's API. The first option was not built, so its saving is an estimate: the gRPC threads use 20% of a node's CPU
under the `warm` workload, which bounds what any protocol could gain.

## Structure

Handlers live in a table (`ApiDispatcher`) that has no sockets. The gRPC listener and the simulator's clients call the same table, so
routing, retries, relaying and matching all run under simulated faults. The listener only converts headers, deadlines and errors.

A node repeats a call after an unknown outcome, so that a leader change is invisible to clients. That needs every handler to be
idempotent. Starts and signals get a request ID if they have none. A terminate has no ID, and recognizes its own effect. A completion
whose response carried tasks finds them again by the call's ID. A refusal that follows an attempt with an unknown outcome is
reported as `UNAVAILABLE`: `NamespaceNotActive` would tell the client that nothing was stored.

## What the SDKs taught us

The Java SDK's tests found each of these. None is in the API's documentation.

- The Java SDK does not follow `new_execution_run_id` on a Failed event. Temporal shows clients without the `follows-next-run-id`
  feature header a ContinuedAsNew event in its place. Five workflow retry tests failed until we did the same.
- Cancelling a run that has been superseded succeeds.
- Describing a closed run still lists its pending activities.
- A search attribute keeps the type that the client wrote, even if another is registered.

grpc-java needed two workarounds. It answers any failure inside a marshaller with `UNKNOWN`, which SDKs retry, so the marshaller returns
failures as values. It also words an oversized request differently from grpc-go, and SDKs match the text, so we enforce that limit.

## Wrong guesses

- We first showed the events of a transient workflow task to every history reader, as Temporal does. The checker then saw an event ID
  change its meaning. Workers and users send identical requests, so the events are now shown only while a worker can need them, and
  are marked.
- The leader's lease check seemed sufficient for replies. It is not if the node of the call is paused while the reply waits in its
  socket. A reply or task that is more than 250 ms old is now passed on only if that node holds the lease too. Checking every reply
  was rejected: a node that learns of an activation a few milliseconds after the leader would discard good tasks.
- A relayed call waited for its full timeout at a dead site, although the directory already named the successor. It now leaves.

## Cost

Shares of one node's CPU: three nodes, Java SDK workers, `warm`, sampled at 1 ms on a busy machine.

| Part | Share | Action |
| --- | --- | --- |
| gRPC threads in total | 20% | |
| Parsing a leader's response and serializing it again | about 5%; 14% under `cold` | Poll, completion and history responses now pass through as bytes |
| gzip of requests | 1.9%, half of it inflating | Small requests reuse an inflater |
| Netty's leak detection | 1.1% | Turned off |
| Parsing the request again at the leader | 1.4% | None. It is needed unless the leader is local, which is rare in a large site |

## The Java SDK's tests

The tests of `temporal-sdk` 1.38.0 that accept an external server were run against Temporal 1.31's development server and against
three sites of three nodes, 40 to 150 ms apart. The development server had eager activities, activity controls and the tests' search
attributes enabled. The tests make about 27,000 calls.

| Tests | Count |
| --- | --- |
| Pass against Temporal | 782 |
| Pass against Anabranch | 703 |
| Fail for lack of Nexus or worker versioning | 78 |
| Fail for another reason | 1 |

| Tests that fail | Count | Cause |
| --- | --- | --- |
| The package `workflow.nexus`, `CleanNexusWorkerShutdownTest` | 63 | CreateNexusEndpoint is `UNIMPLEMENTED` |
| `WorkflowSlotTests` | 7 | Their set-up calls CreateNexusEndpoint too |
| `WorkerVersioningTest` | 8 | The run predates worker versioning |
| `LocalActivityGettingScheduledRightBeforeWorkflowTaskHeartbeatTest` | 1 | The worker needs 4.4 s of a 5 s timeout, and exceeds it on a busy machine. It passed in one of three full runs, and in five of five runs by itself |

The worker deployment tests of `temporal-sdk` 1.42.0 were run separately on the same topology, and all 23 pass: `WorkerVersioningTest`,
`WorkerHeartbeatDeploymentVersionTest` and `EagerWorkflowTaskDispatchTest`.
