# Routing tasks to worker versions

## Problem

Workflows stay open for weeks, and a versioned worker exited with `UNIMPLEMENTED`. Versioning needs routing that every site agrees on
after a rollback, and must add no work to an unversioned step. Only the chosen options below were built.

## Where the routing lives

| Option | Verdict |
| --- | --- |
| A server-owned run per deployment, like schedules | A forced failover would roll back an acknowledged change, and send new workflows to a build that the operator had withdrawn. Each partition would also need a cache of another partition's state. |
| The namespace record in the global directory | Chosen. It never rolls back, and each node already has a copy. The costs: a change needs a majority of sites, and sends the whole record, hence the limit of 256 KiB. |

The leader applies each command. A compare-and-set by the calling node was the first plan, but all workers of a release register their
queues at the same moment, and each conflict would cost a round trip between sites.

A run's pinned version needs no new record kind. It is a fold of fields that Temporal's events already have.

## Backlog rows

Every site derives the rows from a workflow's state, so they cannot contain the current version. A row has the run's directive: its
pinned version, or none. The leader resolves the target when it offers the task, and again when it starts it.

| Option | Verdict |
| --- | --- |
| Rewrite the rows when the routing changes | One write per waiting task, and standbys would need a transition for each. |
| One window of 64 rows per queue, routed task by task | The first design. If the ramping version has no workers, its tasks fill the window and stop the current version too, which is the case that a ramp exists to contain. |
| One window per pair of directive and target | Chosen. A window skips the other target's rows, at most 2,048 per read. |

Sticky queues have no version in their key, so task tokens still name the next queue. A sticky poll of the wrong version ends
stickiness, which costs one more commit per run and release.

## Drainage

A stored status can be wrong after a failover: a pinned run that is stranded at a dead site is in no index. Drainage is therefore
computed on each read, and a partition with an open lag window reports every version as used.

The first implementation ran a list query per version. For a drained version it would read all of its closed runs before finding
nothing. A posting that exists only for open pinned runs replaced it, and makes the check one seek.

## Overrides

An override is an input (R7). Re-injecting it blindly would undo a newer override, so the state keeps the transition that first accepted
the last one. For the same reason a request that changes nothing still writes its event.

That field at first survived the deletion of the run. Two of 150 random seeds then failed `StateFoldInvariant`, because a site that
had reclaimed the tombstone lacked it. The deletion now clears it, and seeds 1 to 130 pass.

## Eager start

The first rule gave the first task only to a worker of the run's target version. The Java SDK's
`testDeploymentOptionsArePropagatedForVersionedWorker` then timed out: it starts eagerly on a version that was never made current.
Ignoring the routing would let a withdrawn build keep taking new workflows. The rule now admits any worker only while the run is
routed to no version.

## Evidence

| Removed check | Tests that fail |
| --- | --- |
| The poller's version at the start of a task | 4 of 8 in `VersionRoutingTest`; 5 of 8 seeds, by `PinnedVersionInvariant` |
| The open lag window in the drainage | `versionIsNotDrainedWhileAPinnedRunIsStranded` |

`anabranch check --scenario versioning --load 10` passed with 60 versioned workflows rolled back: 15 of the draining version, 19 of
the current and 26 of the ramping one.

An unversioned step has no new record, row or commit. Its cost was measured before and after 3e0c85f, alternately, with one node on
two cores of a shared machine and `anabranch bench --driver protocol --rate 1500 --warm-up 30s`. The runs vary by 10%, so a smaller
difference would not show. Versioned steps were not measured.

| Server CPU per step | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Before | 539 µs | 602 µs | 653 µs |
| After | 584 µs | 605 µs | 567 µs |
