# What a transition stores, and what the state keeps

## Problem

Everything acknowledged must be in a transition (R3), and Temporal's history is not enough for that. Activity attempts,
buffered events, retried workflow tasks and unaccepted updates exist only in Temporal's mutable state. The records also
have a budget of 60 bytes per event on disk beyond payloads, and the engine shares 500 µs per step with everything else.

## Events: whole, or in a compact form of our own

A compact form could drop the time, the version, the type and the repeated queue and worker names from each event. It
would need an encoder and a decoder per event type, and the state of the run to serve a history page. We measured whole
`HistoryEvent` messages first.

Method: one thread drives the handlers through a 200-step workflow with two transitions per step, random 256-byte
payloads, UUID activity IDs and a sticky queue. The serialized transitions are concatenated into blocks and compressed
with zstd level 3, and the payload bytes are subtracted. Keys and index rows are not included.

| Block | Bytes per event beyond payloads |
| --- | --- |
| Not compressed | 140 |
| One transition | 122 |
| 4 KiB | 48 |
| 16 KiB (the store's block size) | 34 |
| 32 KiB | 31 |

Whole events meet the budget, so the compact form was not built. The figure depends on a workflow's transitions being
adjacent, which holds after compaction. Compressing single transitions gains almost nothing.

The same loop took 11.7, 9.2, 11.9 and 11.3 µs of thread CPU per step after warm-up (29.6 µs in the first round), and a
fold took 0.8 to 1.1 µs per step, on a loaded machine. That is 2% of the budget, so the state stays an immutable
protobuf message with plain lists. A mutable model with its own checkpoint codec would have saved little. At 1 µs per
step, the fold of a 40,000-event history takes 7 ms: a rebuild's cost is in reading and parsing.

## Facts that have no event

- **Heartbeats are records.** The first design kept them beside the tree, last writer wins. That needs a second table, a
  second replication path and a second input to every deadline. SDKs send a heartbeat at 80% of its timeout or once a
  minute, so records cost one small transition each. The price is that an activity that runs for a week at one
  heartbeat a minute leaves 10,000 transitions, which history reads skip over.
- **A retry backoff ends with a record.** The list of dispatchable tasks then does not depend on time, and a retry is
  validated by a commit like any other dispatch (R4). It costs one transition per retry.
- **Transient and speculative workflow tasks share one mechanism.** Temporal keeps the task for an update in memory. Here
  the admitted update and the task's two events are records outside the history. A rejected update costs two or three
  transitions and no event, and no leader has state to lose.
- **A reset copies its base events.** Referring to them is smaller, but paging, retention and deletion would each have to
  follow references between runs. A copy also folds through the ordinary appliers. It travels in one transition, hence
  the limit of 16 MiB.

## A workflow task left open by an earlier failover version

Failing it at the first write under the new version is the obvious rule, and wrong: after a graceful failover the worker's
completion is relayed and valid, and failing the task would repeat its local activities. The token names the transition
that started the task, so a completion is safe whenever that transition is on the branch. The task is failed only by
re-injection and salvage, which prove that the failover lost something. Otherwise its own timeout ends it.

## Step salvage

The rule is "scheduled before the fork, or the same steps since the fork". Comparing two branches needs both histories.
Instead each activity gets a key: a hash of the previous key, its type and its input, seeded with the run ID. Equal keys
cover both halves of the rule, exclude resets, and need 8 bytes. Payload metadata is left out, because it is a map whose
order differs between calls in some SDKs.

## What the differential test found

Its first run failed 28 of 52 programs, for five causes. One changed behaviour: continue-as-new must inherit the workflow
task timeout, where we had applied the default. Three were field values: the details of an activity canceled before its
start, the message of a schedule-to-close timeout, and the namespace in two Initiated events. One was a field that
Temporal 1.31 does not know yet.
