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
have no index. They count as stored for two minutes after the site's last transition on their workflow ID, which is twice the retry time
of the Java SDK.

The active site makes the same check before it answers `NOT_FOUND` to a signal, which can be waiting for re-injection into a closed run.
