# Membership, placement and leader routing

## Problem

A site has to start from a configuration file, survive nodes that come back empty, and change size under load, with no external
coordinator. Every request has to find its partition's leader, also from another site.

## Founding a site

| Option | Verdict |
| --- | --- |
| Every node derives the first placement from its file, with no protocol | Rejected. Operators add new nodes to the list. A node with an empty disk would then compute other first voters for groups that exist. |
| A separate `join` section or an `init` command | Rejected. It is safe only if the operator never uses the wrong one, and a wiped founder looks like a first start either way. |
| An empty node asks the listed nodes. It adopts any state it finds, and founds only if all are empty and agree. | Chosen. One file format and one command cover founding, joining and disk replacement. The cost is that the first start needs all nodes. |

Two holes remained, and neither was found by a test.

- The node called `createGroup` for the global group at every start. A model's review pointed out that a sole founder that came back
  wiped would elect itself with an empty directory. The site state now records that the group has had a leader.
- I wrote a simulator test for that case, and it passed. Reading the protocol again showed that it should not have been trusted: a
  file that lists only its own node has nobody to ask, so after a wipe that node founds a second site beside the one it had grown
  into. Waiting for inbound connections would only make that less likely. The configuration now refuses `replicas` above 1 unless
  it lists another node.

The remaining assumption is that the nodes in one node's file do not all lose their disks while the site lives on other nodes.

## Placement

The controller could decide each move from the leaders' reports alone, and store only members. I stored the intended placement
instead. The planner is then a pure function with a property test (whole groups, distinct zones, a second run changes nothing), a
new controller continues the same plan, and "groups left to move" is a simple count. Growing from 7 to 8 nodes moves at most 25%
more replicas than the new node's share. Ties are broken by a hash of partition and node, because breaking them by name gives
fixed triples, where a failed node's load falls on two others.

The global voters also grant leases. Replacing one of nine in two quick steps gives an old and a new voter set whose majorities
need not intersect while an old grant is still valid. Changes are therefore 10 s apart, twice the lease, and a quorum counts only
grants that name the same voter set. That is why removing the four first nodes of a site took 97 s, while the partitions' moves
during growth took seconds.

## Routing

Following redirects per request is the usual design. During an election it makes every waiting request retry: at 10,000 steps/s and
a 2 s outage, that is thousands of requests polling every 100 ms. Here a request goes only to a confirmed leader and otherwise
waits, and one probe sequence per group searches. A new leader announces itself to its site, which releases the waiting requests at
once. Announcing to other sites too would need a connection between every pair of 90 nodes, so they probe. I built only this design.

Failing calls to a former leader at once would lose replies during a planned transfer, so they get 500 ms.

## What failed

- **Drained nodes were not "live".** I left them out of the live list, so that they would get no new work. Task announcements go
  to live nodes only, and a drained node still had clients. In the simulator, an activity waited 170 s next to idle polls. The list
  now means "running and not stopping".
- **The handover trusted that list.** In a fast rolling restart it was stale, and the stopping node found no successor. It now
  falls back to any voter that is not lagging.
- **SIGTERM cancelled long polls.** Closing the gRPC server resets open streams, and the Java SDK passes `CANCELLED` to the
  application: 28 of 583 `getResult` calls failed in a rolling restart. Open calls now end with `UNAVAILABLE` first.

| Run at 300 steps/s, load average 25 to 95 on 32 vCPUs | Failed calls | Step p99 | Maximum |
| --- | --- | --- | --- |
| Grow to 9, shrink to 5, restart each: first version | 0 of 1,717 | 16,073 ms | 58,720 ms |
| The same, after all three fixes | 0 of 2,210 | 56 ms | 1,037 ms |
| Restart 3 nodes, before the SIGTERM fix | 28 of 583 | 301 ms | 1,151 ms |
| The same, after it | 0 of 602 | 52 ms | 567 ms |

These are single runs. The SIGTERM fix also ends polls before the transfer instead of after it, and waits a second for peers to
learn of the stop; I did not measure those parts separately. I first blamed the 58 s on tasks lost in leadership transfers, but
restarts alone never showed it. The live list is the likely cause.

## Resizing under load

At 300 steps/s through the Java SDK, a site grew from 3 to 9 nodes, shrank to 5 and restarted node by node with no failed call
and no repeated step. Step latency was 56 ms at p99 and 1.04 s at most, on an overloaded, shared 32-vCPU AMD EPYC guest
(`anabranch bench --rate 300 --size 50 --duration 200s` against `anabranch cluster up --sites 1`).

## A site rebuilt with new node names

The rebalancer moved only groups on which a local node reported. No node with a new name is in the global group, so its site never
asked for a change, and 6 of 9 voters remained. A site now requests its placement until it has seen a first report. Removing the
voters at retirement was not built: the two survivors would still both be needed, and the new nodes would still have to ask.

The first test left the survivors' configuration alone. The voters were replaced, but the new nodes kept calling a dead
global leader. The runbook and the test now reconfigure the survivors, which real nodes also need for the addresses.
