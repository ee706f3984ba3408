# Multi-site durability

## Problem

With 10 s of lag and a killed site, 0.1.0 repeated 103 steps, about as many as Temporal. For a payment that is the
costliest outcome. R9 gives a point after which a transition cannot lose; the question was where to wait for it.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| What waits for a start | The whole transition. The reply to the workflow task, and unmarked steps of the same transition, would stop with the link. | Only the marked task. It is therefore never eager and never travels in another call's reply, which costs a local commit if the leader's node has no idle poll. |
| An outage of all standbys | Start the attempt and hold it. Its timeout would use up retries, and a step with one attempt would fail without having run. | Start nothing. An attempt that was started just before the outage is released after 2 s. |
| Waiting tasks in the backlog | Keep offering them. 64 of them fill a queue's window and starve the other steps. | Withdraw them, and scan the namespace again when a site is current. |
| A retried result | `NOT_FOUND` at once. A sender reads that as "already saved". | It waits for the workflow's tip too. |
| A duplicate write on an unconfirmed tip of an earlier version | Wait for that tip, which can never be confirmed. | Append a transition, and wait for that. |

The wait is subtracted from the latency that the overload detector sees. Otherwise a round trip above 100 ms would
make a multi-site namespace refuse every start.

## Commands from another partition

The first design confirmed only the step's own workflow. With the parent's partition held, a child paid, the parent lost a
forced failover, and the winner paid again. `MultiSiteDurabilityTest` counted 2 payments. A signal between workflows
and a schedule also let a step run before their command was confirmed.

| Option | Assessment |
| --- | --- |
| The marked step waits for the sender's transition | Not built. Unmarked children would continue without a second site. But each run would store the transitions of all its ancestors and signal senders, in a new record that crosses sites. A dispatch would call their partitions, and after a failover would need to know whether a lost command was issued again. |
| The command waits for its own confirmation | Chosen. It needs no new record and holds for every depth of descendants. In a namespace with a marked type it costs every child start, signal and scheduled start one round trip, and stops them while no second site is current. The effect on throughput was not measured. |

A schedule's step fails at once while no site is current. A partition runs 8 job steps at a time, so waiting steps
would delay the schedules of other namespaces.

## Latency

The target is two round trips plus 20 ms at p99, so 100 ms at a round trip of 40 ms. docs/performance.md has the method.
Each figure is the marked run's percentile less that of the unmarked run before it, with 1% loss.

| Design | Added p50, ms | Added p99, ms |
| --- | --- | --- |
| Ship at once | 95 | 127 |
| Also send the unacknowledged entries over a second connection | 98, 92, 91 | 128, 122, 108 |
| The same with 16 connections instead of 4 | 99, 93, 92 | 145, 107, 104 |

**The target is missed.** The first pair of each series had cold JVMs, and the first design has only that pair, so the gain of
the second copy is not established. It stays because one lost packet costs a whole round trip, which puts the first design
at 120 ms or more, and three warm runs were below that. The guess that it would remove the tail was wrong. A likely cause is that
a loss also delays the later frames of its connection, and each response depends on its own request. The remainder
includes two syncs at the standby and the scheduling of five processes on three cores.

## Cost to other steps

At 500 warm steps/s, with a patched load generator that gave one step in ten another type, the active site used 1,798,
1,477 and 1,487 µs of CPU per step with no type marked, and 1,594, 1,357 and 1,472 with that type marked. The nearer standby
went from 557, 337 and 309 to 667, 431 and 473. CPU at a fixed rate does not show the highest rate, which was not measured.

## Checks

`MultiSiteInvariant` and `MultiSiteRule` each fail on a run without the setting; tests assert that. The first real runs
reported three steps as started on a losing branch, before any fault. The rule was wrong: a reset schedules a pending step
again without an event. It now shares the list of `LosingBranchRule`.

327 random seeds with multi-site durability found no violation of it. Three found a refusal that a site relayed for
a signal that it stored itself, which needs a lost reply and so is rare without the setting.

## Overlapping the confirmations

On eight idle cores a marked step still added 100 and 103 ms at p99, so the shared cores were not the main cause of the miss. The next
workflow task travelled in the reply to the result, and so waited for its confirmation. No promise needs that, and tasks from the
backlog never waited. The log is ordered, so the confirmation of the next start covers the result.

A marked step's token now names no queue, so its result claims no poll. In three alternating pairs, the unmarked p99 was 12.5, 14.5
and 12.1 ms, and the marked one 57.4, 55.3 and 56.4 ms. The longest step took 89 ms. **The target is met.** The price is one more
local commit when the worker's poll is not at the leader's node.

## One step in ten marked

2,250 unmarked and 250 other cold steps/s on 6 cores, with the second type marked and unmarked alternately in one running cluster.
The request threads took 1,346, 1,368 and 1,291 µs per step without the mark, and 1,383, 1,308 and 1,343 with it. The unmarked steps' p99 was
65, 86 and 231 ms without it, and 101, 238 and 323 with it. Other load on the machine rose throughout, so the latencies are inconclusive.

The main number's search, beside 400 steps/s of the second type, gave 261, 373 and 355 unmarked steps/s per core without the mark, and 337, 305 and
225 with it. The host delayed the processors five times as much in the marked runs, and disk stalls decide each result
([cold-steps.md](cold-steps.md#the-tail)). The median is 14% lower, so the limit of 5% is not shown.
