# Schedules and batches confirm before they act

## Problem

A job and its workflows are in different partitions, so a failover could keep either side of an action and lose the other. Release 0.3.0 repaired
each case afterwards: it adopted orphans, reserved limited actions, looked for reopened runs and merged re-injected edits. Each repair had a boundary.
The 21st stranded edit was dropped, and a limited schedule stopped until the old site returned.

A job now confirms its intent, acts, confirms the effect and records the reply, as a workflow's outbox does. The repairs are deleted.

## Where the intent is stored

Only the last option was built.

| Option | Result |
| --- | --- |
| A `WorkflowMessage` for each action | A new message body needs format version 4, so the direct calls would remain for upgrades. Nine batch operations would need a second implementation beside the request pipeline. A page would hold 100 copies of its payload, and each reply would rewrite the progress |
| One message for a whole page | The same format problem. The outbox would only call back into the job, which has its own index and timers anyway |
| **The job's progress, which already lists starting actions and pending runs** | No format change. The calls pass the request pipeline, which confirms every write of the server |

## Cost

Seconds for a batch of 10,000 workflows. Three sites of one node with 12 partitions, 40 ms apart, share three cores with the client.
The releases ran alternately, and every workflow was checked.

| Batch | 0.3.0 | Pages of 100 | Pages of up to 500 |
| --- | --- | --- | --- |
| Signal at the default 200/s | 53.4, 53.1, 53.8 | 51.1 | 51.0, 50.9, 51.0 |
| Signal at 10,000/s | 3.6, 3.7, 4.3 | 14.2 | 5.1, 5.1, 5.1 |
| Terminate at 10,000/s | 5.5, 5.9, 5.8 | 16.0 | 7.4, 7.1, 7.3 |
| Delete at 10,000/s | 13.8, 14.1, 16.0 | 19.7 | 7.2, 10.6, 7.6 |

One round trip for each workflow would take 400 s. The default rate gained because the pause after a page now counts from the page's start.

## What failed

- **A step as an ordinary control operation.** Admission needs a standby within 2 s, so a constant lag of 3 s would stop every job. Replication priority
  would not help, since one batch would give it to all partitions. Jobs skip admission, and wait for one fixed tip without a timeout.
- **Planning again before a repeated start.** Under lag a start outlasts its call. The next step buffered new times, and then waited for those.
  An action took three periods of the lag. A step with starting actions now plans nothing.
- **Trusting a stored page.** After a failover, a repeated reset revived a workflow that a client had just terminated. Each call now carries the chain
  that the batch has read, and is aborted if that has changed.
- **Eight steps for each partition.** Steps now wait for standbys, so one namespace could occupy them all. The limit is for each namespace.
- **Simulating lag by delaying frames for 3 s.** That exceeds the timeout of the watermark exchange, and confirms nothing. The test uses a thin link.

## A page of refused calls

Refused runs used to count against the page. At one run per second, a single closing workflow stopped the batch: 0 of 5 runs in 15 s, and now 4.
They now wait beside the next page. The list is stored with each step, so it is bounded: at 1,000, the runs that their own workflow refuses count as failed.
