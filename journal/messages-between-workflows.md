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

That left the orphan running. With real workers its activities were dispatched up to 75 s after the site had recorded the
loss, and a child with the policy `ABANDON` ran to its end beside the winner's.

| Option | Result |
| --- | --- |
| Start a child only after its initiation is confirmed | No orphan can exist, but every child waits for the wide area, and none starts while replication is down |
| Terminate the orphan, and let the winner start a new run | Repeats every step of a child that the winner starts a moment later |
| The child asks its parent before each dispatch | A call between partitions on every step |
| **The parent suspends the orphan, and resumes it on adoption** | Chosen. It costs nothing before a rollback |

An orphan that is not adopted is terminated whatever its policy. A cancellation would need workflow tasks, and an abandoned
child would stay suspended for ever.

### When the suspension itself rolls back

The command and its effect are in different partitions, so either can survive alone. The worst case is a suspended child
whose parent's original branch wins again: nothing would resume it.

The first design made each command an input at both ends, ordered by transition ID. It fails if the site that wrote the
command never returns. Instead the child reports each change of mode, and the parent corrects a mode that its branch does
not require. The report is an ordinary message, so it is resent after a failover until two sites store the parent's branch.

### Cases found while building it

- The winner can start a child with the orphan's workflow ID and another input. That start failed, and the orphan was later
  terminated, so neither ran. The orphan is now terminated first, and its message ID is not used again.
- A child that has closed can have left abandoned children. It records them, and passes commands on. A new run of the
  workflow ID keeps the last 256, because a cron child would otherwise grow without bound.
- The child's own start is often in a tail that arrives after the parent's. A retry every 2 s let it run for that long, so
  the command is a long poll on the child's workflow ID.
- A suspended run can receive a result from its child's losing branch, while the child is open and suspended on the winning
  one. It then forgot the child, which never resumed. 3 of 200 seeds with many children and schedules failed so. A suspended run
  now records every child that stops being pending.
- A schedule has both halves of the problem. Its starts are now initiations like a parent's. And it took a running workflow
  that was stranded for a closed one. Repeating the start whenever the workflow is not found would revive deleted runs, so
  it repeats it only while the command that follows each start is still in its outbox. That costs one commit per action.

## Resets

A model reviewed each message between a parent and a child after a reset of either.

| Case | Was | Is |
| --- | --- | --- |
| The parent is reset, and the child is deleted or its ID reused | Terminated | The result that the base run received |
| Both are reset, and the parent closes again | The policy was a duplicate, and the child ran on | The message ID includes the reset run |
| The parent is reset twice before the first adoption is confirmed | A reclaimed child started again | It only adopts |
| A reset starts a child, and rolls back | No orphan | An orphan |
| A signal or cancel names the first run of a child that was reset | Not found | Delivered |

Copying every recorded result into the new run would be simpler. It would break the repair in which an operator resets a
failed child and then its parent, so the child is asked first. The recorded result travels in the outbox, up to 4 MiB per
reset, and further ones are copied at once.

A deleted child whose result the base run never received read as terminated. The result is either in the child's outbox,
which outlives the deletion, or in the parent's history as a refused input. The reply now checks the first, and the sender
then scans the second. Scanning during the reset would miss a result that arrives between the scan and the decision. The
input index cannot find the result, whose ID contains the child's last run ID.

## Children that the state has trimmed

Of 300 abandoned children of an orphan that continued as new, only the last 256 were in its state. The others ran on.

| Option | Result |
| --- | --- |
| Keep every child, or every open one | The state of a healthy dispatcher grows until its size limit stops it |
| Trim only once every ancestor's start is confirmed | Needs a new exchange up the chain of parents, and grows while replication is held |
| **Read the trimmed records from the history** | Chosen. It costs nothing before a rollback |

The command is applied before the scan, since a running orphan could trim again meanwhile. A record marks the end of the scan.
Without it, a scan that outlasts the call's timeout would be repeated for ever. Purged history cannot be scanned.

The same review found that a run forgot a child that its policy terminated, or whose result came by adoption or re-injection.
Each can leave abandoned children. A run now forgets a child only if its result says that it leaves none.

## Closed and deleted descendants

That last rule was wrong too. A child's close can roll back while its result stays at the parent, and the child then ran on
under a suspended ancestor. A run that has a parent now records every child. Its state keeps the last 8 closed ones.

Deletion lost children in two ways: it cleared the state's list, and the purge freed the records that the scan reads.

| Option | Result |
| --- | --- |
| Keep the list in the tombstone | Sites reclaim tombstones at different times, so their states diverge. Trimmed children are still lost |
| Keep the transitions that detach a child | Keeps the payloads of a deleted run for a day |
| Strip those transitions to their child records | A fold could take a stripped row for the original |
| **List the children in the input index, under one ID per chain** | Chosen. It costs one row per transition that detaches a child |

The input index already survives a purge, travels in a copy of the namespace, and expires with the tombstone. It replaces the
scan of the history. A lookup also says exactly whether a chain has children, where the state had one flag for all chains.
Deleting a suspended run used to terminate its children. Its tombstone now keeps them, and stays until the suspension ends.

The first test stranded the whole site, and passed without the fix. The fault needs the parent's partition stranded while the
child's partition replicates and purges.

## Orphans that cannot be adopted

Seed 76896 started a completed, deleted orphan again under its old run ID. A suspension had no effect on a closed chain, so the
tombstone was reclaimed while the parent could still adopt. The scripted test found a second wrong answer: before the
reclamation, the parent was told that the workflow already existed.

| Option | Result |
| --- | --- |
| Copy the result into the parent's orphan record | Up to 2 MiB of state per orphan |
| Never create a child on adoption, and use a new ID if it is not found | A child that is only stranded loses its lineage, so its signals and children are repeated |
| **Suspend closed and deleted chains too, and read the result from the parent's history** | Chosen. The suspension retains the tombstone. It also stops a reset from reviving an orphan |

In that seed the command that terminated the orphan also rolled back, which ended the suspension for good. A termination is now
reported like the other modes. So is a child that an adoption creates, because an adoption is no input and rolls back unnoticed.

The second audit found a parent that adopted a child whose own start had lost, and saw it terminated. The same happened to an
orphan that a losing branch had terminated, and a schedule lost its action in that way. An orphan that had never started
failed to start because another orphan had its workflow ID.

| Option | Result |
| --- | --- |
| Start the child again with its run ID | The report that it was lost can still be in flight. Its children, already terminated, would be adopted in turn |
| Send a termination only from confirmed history | Does not cover a lost start. A child that needs the orphan's workflow ID would wait for the wide area |
| **Replace the message ID while the parent has no Started event** | Chosen. The new ID derives from the old one, so a replacement that rolls back is adopted too |

The new child has a new lineage, and repeats the old one's signals. A parent that has seen the child start cannot be given another
run ID, and still sees it terminated.

## Tombstones and the other partitions

Reclamation waited only for the tails of the tombstone's own partition. With an ancestor's partition stranded for longer than the
tombstone retention, a deleted run's list of children was freed, and a grandchild ran on under a suspended ancestor.

| Option | Result |
| --- | --- |
| Keep a tombstone while one of its children exists | One call per child at each visit, and one retention per level of the tree. A repeated start or signal is still not recognized |
| Ask the parent whether the initiation has settled | The parent can be reclaimed, and its own start can lose |
| **Wait until every partition of the namespace has settled and reconciled** | Chosen. With P partitions, each asks P leaders two or three times, twice per retention |

One round is not enough: a command can move from a partition that has yet to answer to one that has answered. The second round
compares a revision of each partition's unconfirmed commands. The cost is that one partition without a leader, or one quarantined
workflow, retains all tombstones of its namespace.

## Scheduled chains

A run recorded its children if it had a parent or the search attribute of a schedule. A continue-as-new command can omit that
attribute, so later runs forgot their children, and one stayed suspended for ever. 1 of 360 seeds with many children and stranding
failovers found it. The state of the next run now inherits the fact.
