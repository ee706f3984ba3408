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

Three waits remain, because each state is identical to one in which a copy lacks confirmed history: a restart within about 10 s of
another site's failure, a restart of both remaining sites, and a restart of an isolated site, even for a namespace of one site.
The last also suspends a declaration. Renewing that automatically would let a stale copy write beside the real active site.

## Declarations

Two declarations on one copy start from identical disks and reach no peer, so only a clock or a random number can separate them. The
version now includes the time in milliseconds, which usually also makes the later one win. If it does not, the directory's declared
version differs from the partition's, and the partition renews as after any restart.

On real processes, a site that had been declared lost renewed its version on its return, before the declaration was committed. The
failover records were then out of order, and the checker reported 12 violations. A renewal now waits for the site's lease.
