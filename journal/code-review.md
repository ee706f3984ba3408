# Code review of what the simulator cannot see

This review is model-written. The simulator runs one thread, virtual devices and well-formed
clients. The review therefore read the real adapters, and sent extreme input to `anabranch dev`.

## Method

A throwaway fuzzer built requests for the workflow service from its protobuf descriptors: valid
ones, with a few fields replaced by extreme numbers, durations, strings, enum values and tokens. It
polled and completed tasks, so commands were covered. A second program sent requests that are small
but whose effect is large. Times are single runs on a loaded machine without the optimizing
compiler, so only their order of magnitude counts.

## Fixed

| Input | Effect | Fix | Test |
| --- | --- | --- | --- |
| 45 activities with heartbeats of 1.9 MB | The state reached 85 MB. Its row exceeded a Raft entry, so each attempt to write it closed the session of the whole partition, and the workflow could not be terminated. | `StateSizeLimit` refuses client calls and messages that enlarge a state above 20 MiB. | `StateSizeTest` |
| A failure with 90 to 99 causes | The request parsed within protobuf's 100 levels, and the stored transition did not. The workflow was unreadable. A standby site uses the same parser, so its log would have stopped there. | `ClientMessages` parses requests and update messages with 80 levels. | `GrpcListenerTest`, `RequestLimitsTest` |
| A calendar in a zone whose clock was set back across midnight (`America/St_Johns`, 2010) | The start of the next day lay in the past, so the search never ended. It runs on a partition's loop. | The later of the two starts is used. | `SpecTimesTest` |
| A long name that an error quotes | The trailers exceeded 8 KiB, and a client with default limits lost its connection: 11,479 failed calls in 20 s of fuzzing. | `ErrorTrailers` truncates. | `GrpcListenerTest` |
| A fairness key or sticky queue name of 1.5 MB | Each of 100 children or task tokens got a copy: a batch of 302 MB, or a response of 150 MB. | Both have limits. | `RequestLimitsTest` |
| 20,000 `StartTimer` commands in one task | Each scanned all timers. The loop was blocked for 5.8 s, and for over 10 s by 50,000. | One set of IDs per task: 0.16 s and 0.5 s. The command count has a limit. | `RequestLimitsTest` |
| An unknown parent close policy | `INTERNAL`, which SDKs retry. | The task fails. A backfill copied its overlap policy in the same way, and now copies the number. | `BetweenWorkflowsTest` |
| Very long cron schedules and calendar fields | Found by reading: their cost on a loop had no bound. | Limits. | `RequestLimitsTest`, `SpecTimesTest` |

Most have one cause: a limit on each request does not limit what the request becomes, in depth,
copies, time or accumulated state.

Refusing was chosen over terminating for the state limit. The state shrinks by itself when
activities end or a task flushes the buffer, and SDKs retry `RESOURCE_EXHAUSTED`.

## Second review: durability and threads

A second model read the code that changed after e733575, and the parts that the first had left out. It found no way to lose acknowledged data.

| Defect | Fix | Test |
| --- | --- | --- |
| A loop that ended with an exception never closed its sockets. A write to a corrupt store ends a loop in that way, and the process now outlives it. Peers saw silence instead of a disconnect, and the descriptors leaked. | The loop halts the node and then closes them. | `ThreadedRuntimeTest` |
| The repair waited 10 s for each thread and then went on. A thread that a failing disk blocks could rename a log segment under the next node. Found by reading. | The process exits if a thread remains. | `ThreadedRuntimeTest` covers the condition, not the exit |

| Suspicion | Why it is safe |
| --- | --- |
| A direct write repeats a block that holds acknowledged records | The bytes are the same, as with the page cache. [Storage](../docs/internals/storage.md#assumptions) states the assumption |
| `O_DSYNC` covers only its own write | A batch that was written in parts ends with `fdatasync` |
| A file system refuses `O_DIRECT`, or has larger blocks | The open or the block size check fails, and the log uses the page cache |
| Logs of e733575 | The format and the scanner are unchanged |
| The log is truncated before buffered rows are durable | Applied indexes are read before the flush, which drains the buffer first |
| A checkpoint or state transfer falls inside a split batch | The applied index stays before the first fragment |
| Netty swallows a failed invariant, now that sockets share the loops | Raft messages still become tasks of the loop, outside Netty's handlers |

## Not fixed

These come from reading, except the last. [Bounds and repair](bounds-and-repair.md) has those that were fixed later.

- **A failure that nests over 80 messages is refused, not shortened.** Its task times out and runs again.
- **A repair reuses the command line.** If the directory of `--restore-from` is gone by then, the process exits, as any restart would.
- **A build from before split batches cannot share a group with a later one.** It would apply a fragment as a whole batch, and both
  announce peer format 1. No such build was released.
- **A busy host can turn a deliberate backlog into refused starts.** Utilization includes other processes, and from 70% a queue
  with too few workers counts as overload.
- **A task can overtake the end of an eviction,** and then times out. See [worker caches](worker-caches.md#a-local-activity-that-ran-twice).

## Wrong guesses

Extreme durations and timestamps were expected to reach `KeyBuilder.addLong` as negative numbers
and halt the node. They do not: durations are clamped, and so are the times in keys. After the
fixes, 30 s of fuzzing gave no `INTERNAL`, `UNKNOWN` or `UNAVAILABLE` and no logged exception.

## Coverage

The first review read storage, runtime, transport, the write-ahead log, leader sessions, frontend, matching, workflow calls, updates,
batches, outbox, visibility, node, HTTP, security, backup, replication, leases and failover. Its fuzzer ran on one node. A further 20 s on
the namespace, operator and admin calls found nothing. It left out node changes, opening a backup and deleting a namespace.

The second read Raft, witnesses, state transfer, site formation and member changes, the storing of replicated transitions, rebuilds,
re-injection, branch repair, tombstones, the request budget and admission.

Both judged thread safety without a race detector, and library behaviour mostly without the libraries' sources.

Not read: placement and routing, namespace copies, `HistoryPurge`, rollback reports, most of `partition` and of the engine, namespaces,
administration, the console, configuration and the CLI.
