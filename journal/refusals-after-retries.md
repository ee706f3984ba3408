# Refusals after a retry

## Problem

Of 128 signals that got `NamespaceNotActive` during forced failovers, 72 had been delivered. The first attempt was stored and ended with
`UNAVAILABLE`. The SDK repeated it and showed only the refusal, so a client that sent a new signal delivered it twice. The router knew
only of the attempts that it had made itself.

## Options

| Option | Result |
| --- | --- |
| Remember requests with an unknown outcome in memory | Misses a lost response, another node and a restart |
| Answer `UNAVAILABLE` to every write for some time after a failover | Clients learn late where the active site is |
| Acknowledge a stored request, or relay it | Without `forward-writes`, a standby would acknowledge a write, against promise 5 |
| Look the request up on all branches, and answer `UNAVAILABLE` if it is there | Chosen. Only refusals pay for the read |

Signals, cancellations, terminations and updates are found by input ID, and starts and resets by the request ID of a run. Other writes
have no index. They first counted as stored for two minutes after the site's last transition on their workflow ID, twice the retry time
of the Java SDK, but an application can retry later. They now count while the site has a transition of its own with a record of their kind.
The cost: a former active site answers `UNAVAILABLE` to every change of a schedule that it has run. The message names the active site.
The first version also searched only the current run, and answered `NOT_FOUND` to the retry of a stranded deletion.

The active site makes the same check before it answers `NOT_FOUND` to a signal, which can be waiting for re-injection into a closed run.

## Calls that remove their target

Workers got `NOT_FOUND` for task results while commits took several seconds. The router's first attempt timed out after 6 s but was stored, and its second
found no task. `LostReplyScenarioTest` shows this with one call and no SDK, and for a deletion too. After an attempt with an unknown outcome, the router
now turns that `NOT_FOUND` into `UNAVAILABLE`.

Acknowledging the call would need its ID in every result's transition: an equal result can come from another call. That was not built, so an SDK's own
retry of a stored result still gets `NOT_FOUND`, which then says only that the task is no longer pending.

## An attempt that arrives after the refusal

In the second audit a start got "already started", and took effect 3 s later when a paused node resumed. `AbandonedAttemptScenarioTest`
reproduces that, and the same for a signal, a termination and a frame that is held between two nodes.

| Option | Result |
| --- | --- |
| Drop an attempt after its deadline | A gRPC timeout is relative. A request in the socket of a paused node starts a new one when it is read |
| Drop a cancelled attempt | The cancellation follows the request in the same socket, so the node forwards the request first |
| Refuse a refused request ID for good | A client that uses its own event IDs as request IDs gets `NOT_FOUND` for a workflow that exists |
| Answer `UNAVAILABLE` once, which only a live client retries | The second of two abandoned attempts passes |
| Probe the client on every write | A round trip on every write |
| **Store each refusal, and probe the client of a request that matches one** | Chosen |

Only the last was built. The probe is an HTTP/2 PING, whose acknowledgement follows any cancellation. The repeated call names the
refusal that preceded its probe, so a later refusal needs another probe. The table has 1,024 rows per partition. A refusal that another
displaces matches its whole slot, so many refusals cost probes and not correctness. A refusal now writes one row.

Not covered: a cancellation that is delayed before an HTTP/2 proxy, which answers the PING itself.

## Which calls to probe

The table cannot name two kinds of refusals: displaced ones, and those of an earlier active site. A call needs a probe unless it was sent after all of them.

| Option | Result |
| --- | --- |
| Forget a displaced refusal after 15 minutes, and compare the failover version at the call's arrival | The first version. An attempt that its own connection delayed for longer took effect |
| Never forget | Exact, but after a few thousand refusals or one failover, every write takes a second round trip for ever |
| Compare the wall-clock time of the connection's last acknowledged ping with that of the refusal | Built in ab3257e2, removed in 0428e0a8. It needs two nodes' wall clocks within 15 minutes, which the guarantees do not assume, and probes every call to a slot for that long |
| Use the failover version that the node's directory had at that ping | Not built. The directory has the new version while the old site's lease still runs, and the old site can refuse until then |
| **Checkpoints** | Chosen |

A partition numbers its refusals. When it asks for a probe, it reports a checkpoint: its active version and next number, once those refusals have committed.
The calling node notes when it received the checkpoint. A connection is ordered, so a call that follows a ping's acknowledgement was sent after that ping,
and it carries the last checkpoint from before the ping. Only one node's monotonic clock is compared, and lost state costs a probe.

After a failover, a node probes once per namespace and partition, and a connection until it has answered a ping after those. A refusal causes probes only once it is displaced.

## Refusals in an open lag window

Three signals of that audit got `NOT_FOUND` and were delivered. Its record is not kept, so we enumerated the states of the new site
(`LagWindowRefusalTest`). The audit reused 150 workflow IDs, so it can have hit the last two rows.

| The new site | Was | Is |
| --- | --- | --- |
| Has the signal on a losing branch, or as a pending input | `UNAVAILABLE` | The same |
| Knows of no run that was open at the failover, so the start must be stranded too | `NOT_FOUND` with the window | The same. The message says what the site does not know |
| Has closed or deleted a run that was open at the failover | `NOT_FOUND`, then delivered to the next run | `UNAVAILABLE` |

The last row has a cost. The site cannot tell a retry from a new signal, so all signals to such an ID get `UNAVAILABLE`. At first that lasted until the old site
returned or was retired, because a time limit misses an application's later retry. A review reversed this. In an outage of days, "signal, or else
start" never starts, a queue consumer blocks on one late message, and the only remedy, retiring the site, gives up its stranded signals. The limit
is now 15 minutes after the failover. An application that retries later has seen its first attempt end without an answer. Discarding the stranded
attempt after a `NOT_FOUND` was rejected, because that attempt can have been acknowledged. Schedules and batch operations still get `NOT_FOUND`.

Two siblings failed too. A termination got `NOT_FOUND`, and ended the run that a stranded signal had reopened. A start got "already
started", and its stranded run then extended the history. `UNAVAILABLE` for that would block "start, or else signal" on every idle
workflow, so the refusal claims the version instead, and the stranded tail loses.
