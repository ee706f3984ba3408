# Schedules and batch operations

## Problem

Both are long-lived server-side state that must replicate, fail over, free its disk, and never act
twice on the winning branch.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| System workflows with a worker inside the server, as in Temporal | The server would need an SDK, with its threads, which the simulator cannot run |
| New transition records and a new kind of state | They need their own deletion, listing and history purge |
| Scheduled workflows as children of the schedule | The outbox gives exactly-once starts, but each workflow would show a parent, and the schedule could not replace its run while a child is open |
| Rows in the global metadata group | Every action would be a commit across sites, and outside the tree that decides rollbacks |
| **An ordinary run without workflow tasks, with its state in the memo** | |

The chosen form needed no change in the engine. Replication, rollback records, retention and listing
already apply to it. The run is replaced every 1,000 events, so retention bounds its history.

A step commits what it will do, does it with IDs that derive from the job and the time or target, and
commits the result. Repeating it at another site is then an ordinary client retry, or an ordinary fork
of the target's workflow ID.

## Costs

- An action takes two commits on the schedule and one on the workflow.
- A schedule polls its running workflow once a second, but only while an action is buffered or it must
  pause on failure. Otherwise it looks just before the next action, and describe looks for itself.
- An edit of a schedule is not an input, so it is not re-injected after a rollback. Re-injecting an
  update over a later update needs a conflict rule that no SDK expects.

## The cost of a spec

A model's review found that one time could take 10,000 steps over 100 exclusions of 128 ranges each, and that one call computed 1,000 times on a
loop. A limit on excluded candidates does not bound this, since each step also searches up to 100 calendars. Calendars are now bit sets,
and the limit counts comparisons: 500,000 for one time, after which a call also stops asking for further times. A step that stops early
continues in the next one, so no time is skipped. Moving the search off the loop was rejected, because it runs inside a decision.

## The buffer of a disabled schedule

Seeds 893 and 1781 of 98e40b3 never converged: a schedule without remaining actions wrote a transition every second. It had two causes.

- A step selected one buffered action and only then found that it could not start, so each poll discarded one action. A trigger waited
  behind all of them, for up to 1,000 s. A step now discards them together once no workflow runs, as Temporal does. Discarding them at the
  pause was rejected, because an unpause before the workflow closes must still start them.
- Each poll of a disabled schedule stored the current time as processed: 30 transitions in 30 s for a daily schedule. The time now
  advances only once a time of the spec has passed.
