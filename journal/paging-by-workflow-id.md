# Batches page by workflow ID

## Problem

A batch paged by start time, which changes with each successor. It found a chain through the run that was open at its cutoff. Retention had to keep that
run, and a client's deletion of it hid the workflow. A list of schedules lost a schedule whose hidden run was replaced between two pages.

## Options

Only the last was built.

| Order | Result |
| --- | --- |
| Ascending start time, past the cutoff | Misses nothing, but meets a chain again after each successor, and need not end |
| Ascending workflow ID | The run that a reset creates lands ahead of the cursor, and is counted again |
| **Descending workflow ID, newest run first** | The cursor meets the open run once. The postings exist already |

No other index is in that order. Unless a condition has at most 256 postings in a partition, the scan reads all of its runs. A scan therefore ends after
about 4,000 rows and returns its position. This cost was not measured on a large namespace.

Wrong guess: a chain whose first run is gone is older than the batch. With a short retention, a batch signalled a workflow that had started after it.
A successor now keeps the start of its chain.

## Stranded starts

We had argued that this has no fix: a site cannot tell whether a matching start is stranded. That is true, but the batch need not decide yet.

| Option | Result |
| --- | --- |
| Complete, with a flag | The workflows are missed |
| Wait for the lag window before the first page | No batch works while a site is dead |
| Read all pages again | Counts repeat, and a workflow that has come to match days later is hit |
| **Read again, and select only the chains whose start was stranded** | That property never changes, so each workflow belongs to one pass |

The batch stays `Running` until the old site returns or is retired. A window that began after the batch's cutoff is ignored.
The second pass also waits for rebuilds, because the index lacks a winning tail until then.
