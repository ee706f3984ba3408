# Restarts on old copies

## Problem

Old copies of all disks of a site were safe only if a voter had seen two later lease renewals. `OldCopyCasesTest` cuts the lease traffic
for one second between the copy and the restart. The simulator then showed transition 10:3 issued twice, a standby that served
a shorter history, and a failover that lost confirmed history. In a site of five nodes, the same happened to one partition while the other
nodes ran and vouched for the site, even with only two of its three replicas replaced. Two declarations on one copy both took version 10012.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Detect sooner | A site writes for up to 5 s after its last renewal, so a window remains. |
| A new incarnation after each restart of the site | Misses single partitions, moves every namespace, and reports lag windows as lost after a plain power cut. |
| Fetch the own log from the peers, and continue in the same version | A segment of the earlier process can still be in flight, and task tokens would match other transitions. |
| Raft reports elections that can have lost entries; the partition takes a new version and catches up | Chosen |

The first guess was that one replica with its memory is enough. It is not: it can have been cut off while the other two wrote. For
the same reason an attested follower no longer counts for a leader that it did not elect, until that leader has admitted it.

This removed the `disks_verified` flag of the lease polls, the stored suspension of a declaration, and every use of `--restored` above
Raft. The renewal count stays. It is the only protection while a site runs 0.1.0, and it moves namespaces away from a very old copy.

## The cost, and detachment

A restarted site cannot count toward R9, so the active site needed both others. Two scripted tests showed what that means: with one
site down for any length of time, a restart of the active site stopped the namespace until an operator acted.

| Option | Outcome |
| --- | --- |
| Resume with one peer after a timeout | The old assumption again |
| The peer attests that the third site was down | It cannot know. The other two are a majority without it. |
| Record in the directory that nothing is sent to the third site, as with Kafka's in-sync replicas | Chosen. It reuses the barrier of a site change. |

Three waits remained at first (see the review below), because each state is identical to one in which a copy lacks confirmed history: a restart within about 10 s of
another site's failure, a restart of both remaining sites, and a restart of an isolated site, even for a namespace of one site.
The last also suspends a declaration. Renewing that automatically would let a stale copy write beside the real active site.

## Declarations

Two declarations on one copy start from identical disks and reach no peer, so only a clock or a random number can separate them. The
version now includes the time in milliseconds, which usually also makes the later one win. If it does not, the directory's declared
version differs from the partition's, and the partition renews as after any restart.

On real processes, a site that had been declared lost renewed its version on its return, before the declaration was committed. The
failover records were then out of order, and the checker reported 12 violations. A renewal now waits for the site's lease.

## Review: wrong answers

| Fault | Shown by | Fix |
| --- | --- | --- |
| A failover target whose directory was 2 s old counted a reattached site as detached. The restored source had sent that site an entry. | `ConfirmedHistoryInvariant` in a script | A fence response has the responder's record revision. The detachment does not count against a newer one. |
| A restored site, active or standby, served a history without the stranded tail that it had shown. | `StableHistoryInvariant` in a script | It first fetches the earlier versions from every site that responds. Waiting for a silent one would stop a standby whenever the old active site is dead. |
| A detached site missed the fence of an activation, so it could accept a late segment of the restored site. | Reasoning; the test checks the fence | Segments and snapshot pages carry that fence. |
| A copy that registered its incarnation again made its declaration pending again, and nothing submitted it. | A script | It is checked every 2 s. |

The first version of the second fix skipped detached sites. The script failed, because a site ships its tail before it has a lease again.

## Review: waits

A restart of both remaining sites is not identical to a dangerous state after all. The last barrier of a detachment now leaves its
revision on each disk. One disk with that revision has all that the detached site has, so waiting for that site gains nothing.
The same argument lets a namespace of two sites detach its standby. A detachment also starts as soon as the lease lapses, 3 s earlier.

An isolated site cannot tell a power cut from a copy that predates a second site, or the commit of a declaration.

| Option | Outcome |
| --- | --- |
| Wait for the voters | Chosen. A power cut during isolation stops a namespace that 0.1.0 served, until an operator runs `declare-lost`. |
| Resume at the same version | An unmarked copy issues transition IDs twice, and the sites diverge silently |
| Resume at a version that loses later | Impossible: it must exceed the version that the copy shares with the lost writes |
| After 5 s the site makes a declaration itself, unless it was started with `--restored` | Built in 1a86f2a0, and removed in "Keep a restarted, isolated site blocked until an operator decides" |

Choosing the last option was a mistake. An unmarked, isolated copy served its old state beside the active site, and its writes later
won over confirmed history. That broke promises 1, 2 and 5. Its tests had to disable the simulator's invariants, and docs/guarantees.md
needed a new assumption. A restart may cost time but never a correct answer, so the assumption and that switch are gone too.
`VersionRaiser` stays, because an operator's declaration can also be discarded. It has no test now: its script reverted the only copy of
a namespace twice, and `ConfirmedHistoryInvariant` reports the entry that this destroys.

Under format version 1 there are no declarations, so an isolated site can only wait for the voters.

An active site that restarts before a dead site is detached also waits.

## A renewal reaches partitions at different times

Seeds 77964 and 85001 failed `SingleActiveSiteInvariant`: one partition dispatched at the old version 4 ms and 154 ms after another
partition of the same site had committed at the renewed one. The invariant assumed that every new version follows a revoked lease.
A renewal keeps the lease, no other site writes, and the partition's activation includes all of its old log, so no branch loses.

| Option | Outcome |
| --- | --- |
| Revoke the lease before a renewal | Not built. It pauses the partitions that did not restart, and excludes no second writer. |
| The invariant orders a renewal per partition | Chosen. A version of any other site still ends the old version in all partitions. |

## Recovery time

Virtual seconds from the start of the nodes until 24 workflow starts have succeeded. Three sites of three nodes, 8 partitions, round
trips of 40, 95 and 150 ms, 1 s without power, automatic failover, five seeds.

| Power cut of | Before restart IDs | With them |
| --- | --- | --- |
| Two nodes of the active site | 0.6 to 1.0 | 1.0 to 1.4 |
| The active site | 0.4 | 0.6 to 1.0 |
| The active site, and one node stays down (a failover) | 5.6 | 5.6 |
| All sites | 0.6 to 0.8 | 1.0 |
| A standby site, until it serves a list | 0.1 to 0.2 | 0.6 to 0.7 |

`check --scenario node-faults` had shown writes of 53 to 61 s on overloaded cores. One more run, with nine nodes on three saturated
cores, passed with longest writes of 2.1 to 9.4 s. The cause of the earlier figures is unknown.

Random simulation now reverts all disks of a site. 400 seeds passed, with 51 such restarts.

## Unsolved: a failover during a standby's catch-up

On 24ae0eef, with two local clusters on each 8-core machine, `check --scenario failover` failed 8 of 20 seeds. `payments` failed at its
19th kill. None reported a violation, because none reached its verdict.

| Seeds | Failure |
| --- | --- |
| 3, 4, 9, 11, 14, 16 | No site became active within 180 s |
| 2, 15 | A forced failover to a restarted site was refused, with a message about a snapshot. This is fixed: its activation catches it up. |

In the three runs whose logs were read, a standby had restarted 7 to 15 s earlier, and the scenario can hold its replication 1 s after
it is ready. Presumably it was still recovering, so the third site had no second one to fence. Recovery needs an activated version, so it cannot end until the failed site returns. The simulator's
0.7 s hid this, because it charges no CPU for a catch-up.

A site that was completely detached when it restarted cannot have lost a confirmed entry that the others lack. It could count toward an
activation at once, if the detachment lasted until each of its partitions had recorded that. This is not built.
