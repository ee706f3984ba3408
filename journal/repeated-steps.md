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
| The n-th step with that type and input since the first fork | Chosen at first. See "A definition of one step". |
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

## A definition of one step

The second audit and two simulator seeds showed three wrong answers of matching by ordinal while reading:

| Case | Reported | Cause |
| --- | --- | --- |
| An orphan's step, and that of the child that replaces it: 21 of 533 repeated steps | nothing | Both are on the child's winning branch. The fork is in the parent's tree. |
| A losing branch has an equal step in runs A and B, and the winner in B only (seeds 12502 and 89699) | A with B | The ordinal ignores better evidence. |
| A lost step, and another input that two other branches completed | one `repeated` row of three | Pairing by type merged the steps, and the row took the strongest outcome. |

Listing every equal lost step in the row (b949b73) made `rollback list` call two steps repeated where one was, and was removed in 125dc76.

Reading and matching are now separate. An *instance* is one Scheduled event with its attempts. Two instances *exclude* each other if no
branch has both, or no branch of a common ancestor started both workflows. A step is a set of instances that all exclude each other.
Sets are merged by the strongest evidence first: position in one run, workflow ID and input, input, type. The result is maximal, so two equal
steps that exclude each other are never both unlisted. The outcome belongs to the instances with one workflow ID and input, not to the set.

| Question | Options | Choice |
| --- | --- | --- |
| How does the report learn of an orphan? | Mark the child's tree when the parent terminates it; or follow the parent's initiations when reading | Reading. A mark cannot match another workflow ID, is missing from stored history, and can roll back itself. |
| Are equal inputs in different workflow IDs `repeated`? | Yes; only if the children's inputs are equal; never | Never. An activity can take its subject from the workflow ID, so they are `possibly-repeated`. |
| A child's own row, from a timeout, overlaps the row that its parent adds | Walk to the ancestors of every listed child and suppress its rows; or let the larger row supersede | Supersede, in the CLI and the console. Suppression loses the row whenever the parent's read hits a limit. |
| How much of a long winning branch is kept? | All; or what the lost steps select | A first pass reads the lost steps. Children are read until each lost step has a match in its own workflow ID. |
| A step with two equal instances, and a third with another input | Pair them; do not | Do not: its input is evidently stable. One instance that completed on two branches proves nothing, so there the other input gets a second row. |

A wrong guess: that actions under `AllowAll` need no record, because a repeated start has the same workflow ID. A trigger that is sent to both sites
gets two nominal times, and an update that rolls back changes the ID. Such a start now has a record that only the report reads. Making it an input would have
suspended the workflow as an orphan.

In the `payments` scenario children now make two thirds of the payments, with an input that prevents adoption. One node per site, 4 kills:

| Report | Payments | Ran twice, by the workers' logs | Of those, missing from a site's report | Rows in each report |
| --- | --- | --- | --- | --- |
| By ordinal | 1,217 | 57 | 14 | 51 |
| By exclusion | 1,473 | 61 | 0 | 71 |

## Children that leave no fork in their parent

| Gap | Options | Choice |
| --- | --- | --- |
| A rival run takes a child's workflow ID, and the parent retries under another ID | Call every such report incomplete; or read the parent | Read it. What the parent starts under a later version counts as a child of the lost child's winning branch, so the matcher is unchanged. A parent that fails adds its own parent. |
| A deleted child whose parent never saw it start looks like one that never started | Count all of them; or look for a tombstone | Count it if its workflow ID has deleted runs, or if a tombstone can have expired, unless its start is known to have failed. |
