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
