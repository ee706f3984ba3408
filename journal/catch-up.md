# Catch-up and idle namespaces

## Problem

A site that missed 10 MB of a 2.5 GB namespace, beyond the log limit, took 169 s. Both peers scanned the whole namespace, with a
round trip per page, and any error restarted the scan. Separately, 3,000 idle namespaces cost half a core per node.

## Finding what is missing

The options were compared on paper, and only the last was built.

| Option | Cost |
| --- | --- |
| Never trim | The disk fills during a long outage. |
| Compare hashes of key ranges | A hash update on every step, or a scan at both sites. Sites purge at different times, so equal histories differ. |
| Scan the heads and compare their tips | Proportional to the workflows of the namespace. |
| Index workflows by sequence on every step | A write and a deletion per step, although outages are rare. |
| **Index the workflow IDs of the entries that an overflow trims** | Nothing without an outage. One row per changed workflow. |

The transfer reads the whole history of each changed workflow, and sends only the missing part. The descriptor of each log records
the range that the index covers. Any gap, such as a wiped receiver, gives a full scan. An indexed workflow without rows has been
reclaimed, and the page names it. A 0.1.0 receiver would take that listing for a key range, so it gets a full scan.

Progress is stored at the receiver, in the commit order of the pages. It is then lost exactly when the pages are, and any source can
use it. A source resumes only if it differs from the saved end by later entries of the latest log, and has reclaimed none of them.

The receiver admits one source. A first design let any page renew the admission. Two sources whose pages take longer than the
timeout would then displace each other for ever, so a keepalive outside the bulk connection renews it.

The measured transfer of 57,000 missing transitions read exactly those, in 6 s. A full one reached 20,000 transitions/s, or
4 MB/s on the link, per event loop. The receiver folds every transition, so a few loops cannot fill a fast link. Shipping store files
could, but would need a second path for the stranded tail. Live p99 rose from 14 to 66 ms, with both sites on the same three cores.
The gain of pipelining was not measured by itself. Full transfers ran in both directions between this code and 0.1.0.

## Transitions in log rows

Once a history is one value, resolving a reference reads the whole history. The commit "Store transitions in the origin log's rows"
always stored the bytes, which again doubled the log, flush and level-0 bytes of every step. Rows now hold them only while some
site is more than 1 s behind the origin, or 5 s behind a relay, which learns positions only from exchanges.

## Replacing a node

State transfer already resumed, had one source, and ran for all replicas at once, so it is unchanged. Three runs gave about
55 MB/s at a limit of 64 MiB/s. A fourth, the first, gave 10 MB/s with stalls of 5 s. The store's log of a later run showed write stops
for flushes. The likely cause is the auto-tuned write rate limit, which has since been made constant; that was not confirmed.

## Idle namespaces

The linear search made an exchange quadratic, but a hash map alone would leave 3,000 entries per leader, peer and 2 s. An exchange now
lists a namespace from a change until two equal reports show the same positions. The hard part was the heartbeat, which bounds the lag
window of an idle log: idle logs share one timestamp per peer, and read it when asked. Activation asked for all namespaces once per
namespace, and now asks for its own. Trimming, retention and the count of stalled steps keep sets of the namespaces that have work.

With four leaders per node, CPU fell from 49-69% of a core to 3.7-4.8%. The same nodes used 5% with one namespace, just after their start.

## A failover at peak load

At 200 steps/s on shared cores, the backlog was gone 13 s after the kill. At 400 steps/s on one saturated core, the new site did
almost no steps for 6 s, and needed 50 s in all. Uncompiled code and the burst of held signals are the suspects. Neither a warm-up of
the standby nor an order that prefers live steps has been built.

That run also showed a returning site that stored 950 transitions/s at 24% CPU, and fell further behind. The origin read 128 KiB at a
time, and each read waits for its saturated loop more than once. A read of the latest log now fills the free window, up to 1 MiB.
The run was not repeated after that change.

## Separate machines

[The slow-node runs](slow-nodes.md#separate-machines) describe the machines.

An empty node copied 984 MB in 17 s under load, at a limit of 64 MiB/s. A node that had been away for 60 s started no copy.

An empty site of one 2-core node received 5.06 million transitions, or 941 MB, in 97 s. The first source to ask gets a partition, so one
node of the active site sent four of the twelve. The step p99 of a second, normally about 65 ms, had a median of about 135 ms and reached 453 ms.

The commit "Prefer a standby as the source of a large snapshot transfer" made the origin wait 5 s. It gained nothing: the same node again
sent a third of 6.6 million transitions, and p99 reached 1.4 s. "Remove the preference for a standby as snapshot source" reverts it. Why the
standby did not ask first is unknown. A receiver that prefers a standby, and pacing at an active source, were not tried.

3,000 namespaces were created in 15 s on ten nodes. One node was evicted for 22 s meanwhile, for its CPU. In the second minute afterwards
nodes used 2.8 to 11% of a core, and in the third 2.1 to 4.1%. With one namespace they had used 2.1 to 4.2%.

## The order of branches in a snapshot

Seed 82640 of f591a15 failed `RollbackReportInvariant`. A snapshot sent one workflow in key order: the purge boundary and the winning branch
at version 11, a losing branch at version 20 that forked before the boundary, and the winner's continuation at version 21. The receiver
switched branches twice. Its first record omitted a transition that the sender had purged.

Counting such transitions from the tree would still omit their steps and inputs, and the rollback never happened at any active site. The
sender now defers such a branch to a second pass over the workflow, so that it arrives as a stranded tail.
