# Reporting repeated steps

## Problem

A site and its worker were killed under payment traffic. 17 payments ran twice, and the rollback
report named 3. The report compared the *completions* of a losing branch with the winner's, by a
hash of the run and of all earlier steps. Scripted cases showed how that fails:

| Case | Reported | Right |
| --- | --- | --- |
| The step only started on the losing branch | nothing | possibly repeated |
| It was running when its site died, and timed out. There is no fork. | nothing | possibly repeated |
| It completed on two losing branches, and a third salvaged it | salvaged, "ran once" | repeated |
| It was salvaged while its second attempt was running | salvaged | possibly repeated |
| It ran at another position, or in a rival run | rolled back | repeated |
| One execution sent its result to both sites | repeated | ran once |

## What is compared

Every attempt has a record, because dispatch is a transition. So the report reads the whole tree and
counts attempts. The open question was which attempts belong to one step.

| Identity | Verdict |
| --- | --- |
| Position (the step key) | The fault itself. |
| Activity ID | Differs between branches. The Java SDK gave one payment two UUIDs in one run. |
| Type and input | A loop with one input would be one step, repeated thousands of times. |
| The n-th step with that type and input since the first fork | Chosen. |
| The same, and then unmatched steps of one type in order | Added, as "possibly". Otherwise a timestamp in the input, or an encrypting codec, hides every repetition. |

The first plan listed a timeout only if the failover version had changed. A site that restarts before
any failover loses its workers too, so every timeout that another attempt follows is listed.

## Finding the workflows

A scan of 30 million workflows per report is too slow, and a row per attempt would cost every step.
An index row is written for a timeout or a rollback only, so a healthy step writes nothing more. Rows
hold no outcome, because a later branch can change it. The rollback records of 0.1.0 are indexed once
at the first start. On data of 0.1.0, a payment that it called `rolled-back` now reads `repeated`.

## Knowing that a report is incomplete

Whether the old site had handed over its tail was known only in the leader's memory. After a leader
change, every old window of an unreachable site looked open again. It is now stored with the log.

## Lag

A hold of 19 s after a minute without writes read as 79 s: the 256 commit times overflowed, and the
fallback was the time of the last acknowledged entry. Ranges are now merged instead of dropped. Merging
by distance let the error grow past 2% of the backlog. Merging on a grid of powers of two bounds it at
1/64. A new leader also assumed that an unreachable peer had nothing, so peers' positions are stored
at each exchange in which they have changed. They are never used to decide anything.

A lag window used only the source version's watermark. Including every version with stranded entries
would make a graceful failover report the tail of an earlier forced one. A window therefore covers what
its activation lacked and no activation in between had already lacked.

## Salvage by input

The difficulty is "once". A site can receive the winner's use of a result before the result itself, so
deleting the stored result at its use is not enough.

| Option | Verdict |
| --- | --- |
| Search the winning branch when a lost result arrives, and after each rebuild | A read in the replication path, and two more places to keep right. Not built. |
| Keep the input keys of the last 256 marked steps in the folded state | Chosen: the same at every site by construction. Up to 3.5 KB per workflow, and nothing for unmarked types. |

Tombstones kept the keys at first. Random simulation showed that a site which had reclaimed the
tombstone then folded a different state for the next run, so a deletion clears them.

That alone missed the goal. A tail arrives in segments, and a signal precedes the result of its step.
In the simulator, 200 workflows had 400 completed steps stranded:

| | Steps that ran again |
| --- | --- |
| Salvage by position | at least 300 |
| By input, without waiting | 162 |
| By input, and a marked step waits while its workflow's tail has arrived in part | 0 |

Delaying re-injection was considered instead. It does not protect a workflow without a fork, whose
tail extends the winner piece by piece. The wait is an ordinary retry backoff, so it needs no new
record. It ends after 5 minutes, in case the old site dies again.

## Stalled steps

A scan after each failover would compete with rebuilds, and a row per attempt would cost two writes
for every step with a long timeout. Such attempts are collected in memory, and those that are still
running at a flush, once a second, get a row. A leader change can therefore omit one second's attempts
from the gauge. `retry-steps` scans, and misses none.

## Checks on real processes

Three sites, 40 to 150 ms with 1% loss, Java workers in their own processes, on three shared cores.

| Scenario | Nodes per site | Payments | Ran twice, by the workers' logs | Of those, missing from a site's report | Rows in each report |
| --- | --- | --- | --- | --- | --- |
| `payments`, 20 kills | 1 | 7,308 | 302 | 0 | 306 |
| `payments`, 20 kills, with confirmed history | 3 | 10,146 | 306 | 0 | 316 |
| `salvage`, 400 completed payments stranded | 1 | 750 | 0 | 0 | 0 |
| The same, with confirmed history | 3 | 750 | 0 | 0 | 0 |

## Equal steps on one losing branch

If a losing branch ran one type and input twice and the winner once, the report pairs the winner's execution with the first lost one.
The simulator identifies steps more exactly, and in about one seed in 50,000 the second was the repeated one. Listing both in the row
(b949b73) made `rollback list` call two steps repeated where one was, so it was removed. Preferring an execution of the same run
ID is the next thing to try.
