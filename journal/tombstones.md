# Tombstones

## Problem

Two defects pulled in opposite directions. A purge freed the input IDs of a run, so a client's retry
reached a later run. The simulator had seen this, and its invariants had an exemption for it. And
each deleted workflow ID kept three rows for ever: 17 million IDs a day at 200 starts per second.
Keeping the input IDs fixed the first and made the second worse.

No finite store recognizes a retry for ever, so there is a bound. It is 24 hours after the deletion,
where SDKs retry for about a minute. The exemption is gone, and the invariants pass without it.

## Dropping a tree at three sites

Sites cannot drop a tombstone at the same moment. The next start can arrive with a parent that is
gone, or without a parent where the tombstone exists. The second looks like a rival start, and would
report a rollback and re-inject old signals.

| Option | Result |
| --- | --- |
| The active site writes an expiry transition, and sites drop the tree when that has settled | Designed, not built. Both forms of the next start still occur, so it adds a record kind and a write per ID, and removes no case. |
| A start waits until every site has dropped the tombstone | Blocks the ID while a site is down. |
| A root is attached to the tombstone where that exists | No rows move, but a restored site has no tombstone to attach to, and trees from a copy must be normalized in both directions. |
| Each site drops by itself, and roots carry a floor | Chosen. |

The floor is the highest tip that the writer has dropped in that partition and namespace. That tip
had settled, so every lower transition has been at the writer. If the writer has no tree, all
transitions of the ID up to the floor are therefore reclaimed, and the receiver can cut them off. A
child whose parent was dropped is the same statement with the parent as its floor, so it is stored
in that form. The engine needs no change: the state after a tombstone is as good as none.

A site that is restored from an old backup is the one case in which a site has a prefix of a tree
whose tombstone nobody has. A copy used to carry the deletion. It now lists the workflows in each
page's key range, and the receiver cuts the others at the sender's floor.

## Input IDs of an ID that stays in use

A row per input in an expiry index would double the rows. A scan per purge would be quadratic for a
workflow that continues as new every minute. Purges of one workflow within three hours share one
index row, which holds the last boundary, so there are eight scans a day at most.

## A winner inside freed history

Seed 82 of the new random test found an older hole. A purge ignores a site that is behind the trimmed
log, because "every tail of that site is lower and loses". That is false if the site is activated
afterwards without reaching a peer. The other sites could not fold the winner, and quarantined the
workflow ID for ever.

| Option | Result |
| --- | --- |
| Always wait for every site | A site that is down stops all reclamation. |
| Activate only after a peer has answered | A namespace of two sites could never fail over from a dead one. |
| The winner's history is fetched from a site that has it | Chosen: `BranchRepair`. |

The same seed then failed on the order of signals. The freed transitions had held accepted signals,
which could no longer be re-injected. A purge that ignores a site therefore keeps the transitions with
inputs, and the repair fetches them as pending. Disk use during a long outage grows with the inputs,
which was judged better than losing one. The invariant for rollback records now accepts a record that
omits freed transitions of deleted runs. It still requires every input.

## Tests

The ledger of the simulator puts the parent back into each root that has a floor, and verifies that
this parent has no undeleted run. All other invariants then see one tree, as before.
`RandomTombstoneTest` sets the retention to 2 s, and reuses IDs through failovers and outages.
Seeds 1 to 600 pass.
