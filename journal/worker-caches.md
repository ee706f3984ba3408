# Worker caches after a rollback

## Problem

SDKs cache a run by its ID and compare only event IDs. After a rollback the same IDs can name other events. Java and Go replace
their cache when they get a full history. Temporal's Core library, under TypeScript, Python, .NET and Ruby, keeps the cached run and
skips the IDs that it has seen. In `WorkerCacheIT` a worker saw signal A, and the winning branch has B and then A. Without
protection the TypeScript worker answers a query with `AA`.

## Options

| Option | Result |
| --- | --- |
| End stickiness and send the full history | Enough for Java and Go. Core mixes the branches |
| Refuse each worker's first completion | Core evicts, but only after it has run workflow code and local activities on the wrong state. A query has no completion to refuse |
| A task with a gap in its event IDs | Evicts a cached run. A worker without the run fetches the history and executes the task, under a token that was never started |
| One real task that breaks only a cached run | Not possible: if the stale branch is longer than the winner, Core skips every event and completes the task |
| A task with no events and no query | Core rejects it before it looks at its cache, evicts the run, and reports a failure. No workflow code runs |

The third and fourth rows come from reading Core's `history_update.rs` and `workflow_stream.rs`, and were not run. We use the last.

## Who gets the real task

The first design had the leader record clean workers and offer the task again. With 40,000 workers each offer would reach another
worker, which would need its own eviction, and the task would not start for hours. The node that holds the poll therefore drives
the exchange: it delivers the eviction task, waits for the failure report, and claims the same worker's next poll. It attaches a stamp
of the run and the failover version, which the leader compares. The leader keeps no state, and a lost stamp costs one more eviction.

Starting the real task first and holding it for that worker was rejected. If the worker's next poll goes elsewhere, the task must be
failed, which writes to the history, and the retry can go the same way.

## Which runs are suspect

A newly active site cannot know what was stranded, and workers can move between sites. Every run that began before a forced or automatic
failover is suspect, for the rest of its life. The test is a walk over the namespace's failover records from the run's first version. Only
tasks with a full history are affected, so the cost is one extra round trip per cache miss, for Core workers only.

## Evidence

`WorkerCacheIT` passes with the TypeScript SDK 1.11.8, 1.22.0 and 1.28.0. With the eviction removed it fails with `AA` on 1.28.0. The
simulator's Core worker models the same behaviour. .NET and Ruby were not run.

## A wrong guess

We assumed that a run which began under the current version cannot be in any cache of an earlier one. The simulator found the exception
(seed 1170). A child's run ID is derived from its parent, so a child that was lost in a failover is created again under the same ID, and a
worker that had moved sites continued from the lost run. A child is now as old as the ancestor from which its ID derives.

## Silence is not a confirmation

Core up to at least May 2026 does not reply to the empty task if it has not cached the run. We took one second of silence as success,
and after seed 1035814 three seconds. A lost task is silent too, so both gave a wrong answer with enough loss. We read Core again
(`workflow_stream.rs`, `managed_run.rs`, `history_update.rs`; May 2026, and the copy in the TypeScript SDK 1.28.0) for evidence that does
not depend on delivery.

| Option | Result |
| --- | --- |
| Another run ID per branch in the task | The cache key changes, so nothing is needed from the worker. But workflow code reads that ID and can return it |
| The real task with a partial history, and a completion accepted only after the worker has fetched the rest | The first fetch has no token, so it cannot be attributed to a worker |
| An eviction task with a page token, whose fetch we refuse | The fetch proves delivery, but precedes the eviction. The real task can overtake it |
| The worker's next poll as the confirmation | It polls again after a lost response too |
| Refuse the first completion | The refusal can be lost like any message, though Core then evicts too. Local activities have already run on the wrong state, and a query has no completion |
| A task with a gap, under a workflow ID that is the task's token | Chosen. Core keys its cache by run ID alone. With the run it fails the task, and without it it fetches the history of that workflow ID. Each reply names the task and proves the state of the cache |

The gap task does not replace the empty one: a cached run that has seen its close event ignores all events and sends nothing. The node
alternates between the two until one is confirmed, and starts with the kind that the worker last confirmed, so an old SDK pays the second
of silence once per node and not once per run. The gap task needs two events, because Core takes a single one for the end of the replay.

The same reading found three more ways to a stale cache, all closed:

- A confirmation that reached another node was dropped, which only worked because silence counted. The token now names the node.
- Without an instance key, two workers with one identity shared their confirmations. The connection now tells them apart.
- A query writes no transition, so the tail of an earlier version can replace the branch that it replayed, under the same failover
  version. The stamp included the version of the tip until query tasks were limited to confirmed history.

`WorkerCacheIT` drops the first four eviction tasks of each run and site. It passes with TypeScript 1.28.0, Python 1.38.0 and Python
1.18.0, which needs the gap task. With silence counted as a confirmation after three attempts, it fails. The simulator has both kinds of Core worker.

## A local activity that ran twice

On a heavily loaded machine, `WorkerCacheIT` once saw a local activity run twice, on the right state. That run kept no
history, so its cause is inferred. The first guess was a late eviction task. Delaying those by 1 to 2.2 s repeated nothing in 72 workflows.

Delaying the answer to a gap task's history request by 400 ms did, in 2 of 4 workflows whose local activity took 1.5 s. The real task
follows that answer by only 20 ms. If it overtakes it, the worker drops the task, which times out and runs again. That costs a task
timeout and breaks no promise, because a local activity is saved with its task.

The test allowed one more execution for each lost task, until [the fix](bugs/k13-task-overtakes-eviction.md).

## Confirmed history

Release 0.1.0 listed two cases as assumptions. `WorkerCacheIT` reproduced both before the fix, with TypeScript and both Python versions.

| Case | Got | Expected |
| --- | --- | --- |
| A query task arrives after a whole failover. Core caches its history and ignores the refused reply | `BX`, where `X` is only on the losing branch | `B` |
| A worker fetches the history of a sticky task at a standby, and completes the task at the active site | The result `A.` | `B.` |

A delayed workflow task is harmless, because every SDK evicts the run when its completion is refused. So only history that no later
check covers has to be confirmed (R9).

| Option for a Core worker's query | Result |
| --- | --- |
| Always a speculative workflow task | Two commits per query, and no closed run can be queried |
| Always wait for confirmation | No query is answered while replication is held |
| Wait 400 ms, then a speculative task for an open run | Chosen. The query of an idle run waits for nothing |

A closed run whose tail arrived after its version was fenced is never confirmed by itself. Its query appends a version claim and waits
for that.

| Option for an unconfirmed history at a standby | Result |
| --- | --- |
| Return the confirmed prefix | A read would end before an earlier one, against promise 2 |
| Return the active site's history | The same, at the next read |
| Refuse only workers | A worker's request equals a client's. It always names the run and never waits, so other reads stay unrestricted |
| Ask the active site whether the last event is on its winning branch, and otherwise fail with `UNAVAILABLE` | Chosen, also for results |

We expected R9 to close the second case completely. It does not for queries: a confirmed history can be old. A Java worker that has
evicted the run fetches it at a lagging standby and answers without an acknowledged signal. A query task
now omits the history only if every site stores the run's last event. While a site is down, queries of runs that have changed cost a replay.

R9 removed the tip's version from the eviction stamp, and the refusals of relayed sticky completions and query replies. Eviction tasks
stay, because an accepted workflow task caches unconfirmed history, and waiting for its confirmation would add a round trip between
sites to every step. A sticky task that spans a forced failover still runs again, because an active site returns unconfirmed history.

Delaying Core's query tasks by up to 16 s in random simulation found nothing in 200 s of seeds on the unfixed code. The invariant now
checks the cause, that a history cached for a query never loses. Of seeds 1 to 200 on that code, 29 fail this check, 5 answer a query
from an old history, and 2 decide from another branch.

In seed 720 of 98e40b3, a Core worker missed its cache, retried the history read through a forced failover, and appended its task's events
of version 21 to a history of version 30. The cache cannot keep this mixture: Core evicts the run when the replay fails, and when the
completion is refused. The simulated worker therefore fails such a task instead of the seed. Its first exemption also covered query
tasks, the pages of one task and the fetched history itself, where a mismatch is a defect of the server. It now covers only the appended events.
