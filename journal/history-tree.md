# One history tree per workflow ID

## Problem

Asynchronous replication lets two sites extend one workflow differently. Three promises depend on
how the difference is represented: at most one open run per workflow ID, no lost or doubled signal,
and no task of a losing branch. Replication can also deliver a later run before an earlier one.

## Options

| Option | Used by | Why not |
| --- | --- | --- |
| A tree per run, and a pointer to the current run | Cadence, Temporal | Runs of one ID are ordered by a second rule, on their last write, and that order can change. A run that loses stays open as a "zombie" until the site that wrote it terminates it. Two starts of one ID share no tree, so nothing records that one rolled back. |
| Ship states, and keep the highest | Temporal's state-based replication, in part | No rebuilds, but a losing state does not say which inputs and steps it contains. |
| One tree per workflow ID, whose nodes are transitions | Chosen | A start's parent is the ID's previous transition. "One open run" is then a property of one branch, and "earlier run first" is "parent before child". Rival starts are a fork at the root. |

The first two were judged from their source code and not built. The cost of the choice is that a
workflow ID needs a parent for its next start even after deletion.

## What made it small

A failover version has one writer, which appends to the highest transition that it knows. So each
version is one chain, a tree is a short list of (version, parent, first, last), and the winner is
the last element. `HistoryTree.getPlacement` has six cases, and the receiver is one switch over them.

Every index row names its transition, and counts only if the winning branch contains it. A switch
therefore rewrites no row. Pending inputs are a candidate set: a row is deleted, or its input
re-injected, only in the loop task that looks the input up on the winner.

## Decisions

- **Pending inputs sort by the transition that first accepted them.** Sorting by the lost
  transition looked equivalent. It is not when a copy is lost too: of s1, s2 and s3, the copies of
  s1 and s2 would then follow s3.
- **Rollback records are immutable.** Extending one record as a tail arrives needs a new sequence
  number for streaming readers, and rewrites its lists each time. A long tail has several records
  instead. Outcomes are derived at read time, so no later commit has to find the record.
- **A lost run shows two events**, its start and a termination. Its full losing history would keep
  growing while the tail arrives, and would differ between sites.
- **A page token is pinned to the last transition returned, not to the tip.** A reader that has seen
  only events before the fork continues on the new branch.

## Wrong guesses

The scripted cases passed at once. Random seeds found these:

| Guess | What happened | Frequency |
| --- | --- | --- |
| A run ID starts on only one branch | A re-created child has the ID of the lost one, and read as rolled back once it was superseded | 10% of seeds, when children were added |
| If the folded tip is still on the winner, so is everything that arrived during the slice | Two switches within one slice left losing transitions in the buffer. The fold saw a gap and quarantined the workflow. | 3 in 36,000 |
| Salvageable steps are useless once their run is superseded | A later switch made the run current again, and a saved step was dispatched | 1 in 36,000 |
| A run is superseded after the transition that starts it | A re-injection can reopen a run, terminate it and start another in one transition. A purge then hid the middle run. | 1 seed |

## Deletion

Freeing rows when the deletion is applied is wrong, because the deletion can lose. The original
design had the winning tail bring the history back. Instead, each site waits until the deletion has
*settled*: every site stores it, and this site stores all that they had at that time. Nothing that
can still win forks before it, so no history has to be fetched back.

That alone lets a dead site stop all reclamation. So a site that has fallen off the replication log
is ignored, if the deletion is in the current failover version: every tail of that site is lower and
loses. Input IDs are kept in that case, so that only the tail's unmatched signals are re-injected.

[Tombstones](tombstones.md) describes how the rest is reclaimed.
