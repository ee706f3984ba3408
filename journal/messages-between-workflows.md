# Messages between workflows

## Problem

Partitions replicate independently, so after a forced failover a site can hold a child without its initiation, or the
reverse. The workflow that rolled back issues its commands again, and the target must recognize them.

## The ID of a message

| Option | Why not |
| --- | --- |
| Run ID and event ID of the command | Event IDs shift between branches: one failed workflow task or one signal is enough. A different command at the same event ID would be taken for a duplicate |
| Run ID, content and the count of all messages so far | One extra message on one branch shifts every later ID |
| Deterministic run IDs for continue-as-new, so that run IDs agree | A worker that cached the loser's run would take the winner's run for the same one |
| **Lineage, content and the count of equal messages** | Chosen. It costs 8 bytes of state per message sent in the run |

The lineage is the run that began the chain and the number of runs since. A reset begins a new lineage, so its messages
are sent again, as in Temporal. A child's first run ID is the ID of the message that starts it. A child that is created
again therefore has the run ID that its parent already recorded, and a reset parent finds its children from their
Started events alone.

## When a message leaves the outbox

The reply reaches the workflow at once. The entry stays until a second site stores the target's transition, so the wide
area is not on the path of a child start. The first version also recorded each delivery in the sender, to avoid resending
after a leader change. Targets ignore duplicates anyway, so that record was removed: it cost a transition per child result.

## A result that nobody waits for

Dropping it looks safe, because a re-issued start adopts the child and gets the result in the reply. It is not safe if the
parent never re-issues the start: its stranded tail can be appended later without a fork, with the child pending and the
start already confirmed. The parent would wait for ever.

Writing to the parent under the new version would make that tail lose, but it would also roll back a stranded start for
no reason. Instead the result stays in the outbox while the parent has not been written under the current version, has
not closed, and its partition's lag window is open. `resultWaitsForAParentWhoseInitiationArrivesLate` covers it.

The simulator then found the mirror image, which this reasoning had missed. The parent closes, its policy terminates the
child, and the closed parent drops the result. The close rolls back but the termination does not, and the parent waits for
ever. A message that has no effect only because of state that can roll back is therefore recorded as a refused input, and
is confirmed like any other. Re-injection delivers it if the winning branch wants it.

The simulator also found that resending a start could create a deleted child again under its old run ID. The start is now
an input at the child, and after a reset it can only adopt. That was not enough: retention frees input IDs, and a start that
was still being retried outlived them. The child's tombstone now names the start, and the child's result withdraws it.

A confirmed start can also lose later, to another run of the same workflow ID under a higher version. Two sites storing a
transition does not make it win. Re-injection of the start then sends the parent a Terminated result.

## A child of the losing branch

Terminating it at the branch switch would break adoption, because the winner may be about to start the same child. The
initiation is re-injected as an orphan record, and the parent-close policy applies when the last run that could adopt
the child closes.
