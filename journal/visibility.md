# Visibility

## Problem

List and count must work without a search cluster, be right after a rollback, add nothing to the cost
of a step, and return a filtered page of 1 million workflows in 100 ms.

## Design

The index rows of a run are a pure function of its state. The listener writes the difference between
the rows of the old and the new state in the same commit, so a rollback needs no code of its own.

| Question | Options | Choice |
| --- | --- | --- |
| Default order | Temporal's (open first, then close time), or start time | Start time. In Temporal's order every posting of a run moves when it closes (about 14 writes instead of 5), and a run that closes between two pages appears twice |
| Type of a custom attribute | The registered type, or the JSON's shape | The shape. A site can apply a transition before it hears of the registration, and would then compute other rows to delete than it wrote |
| Counts | A scan, or counters | Counters. One row per leader session avoids a read before the first write; older rows are merged later |
| Plan | Statistics, or probing | Probing: read up to 256 postings of each conjunct, and use one that ends |
| Parser | JSqlParser alone, or after a token rewrite | The rewrite: `STARTS_WITH`, strings in double quotes and attributes such as `Order` are not SQL |

Every comparison becomes a byte range over order-preserving terms, so the evaluator and the planner
share one kind of leaf.

## Numbers

1 million open workflows, 128 partitions on one node, pages of 100, 200 queries per row, from a gRPC
client. The 32-vCPU machine had a load average of about 100 from other work, so the p99 is mostly
scheduling noise, and the versions were not alternated. Times are p50 / p99 in ms.

| Query | Probe first | 24 rows in order, then probe: run 1 | Run 2 |
| --- | --- | --- | --- |
| No filter | 13 / 29 | 13 / 24 | 12 / 25 |
| `WorkflowId =` | 10 / 24 | 10 / 27 | 9 / 45 |
| Type and status, 20% match | 43 / 111 | 15 / 26 | 15 / 55 |
| Custom keyword, skewed | 16 / 37 | 18 / 35 | 16 / 33 |
| Custom keyword and type | 18 / 53 | 17 / 81 | 16 / 83 |
| Integer range, 0.1% | 19 / 32 | 25 / 58 | 28 / 54 |
| Integer range, 2% | 23 / 42 | 30 / 83 | 32 / 55 |
| Integer range, 5% | 40 / 86 | 46 / 88 | not run |
| Integer range, 50% | 23 / 38 | 16 / 35 | not run |
| Count by status | 7 / 15 | 10 / 33 | not run |

Probing first was the wrong guess for the most common query. Two frequent conditions cost 2 x 257
postings in each of 128 partitions before the first run was read. Reading 24 rows first costs the range
queries about 7 ms, and was kept. The slowest case is a range just too wide for a probe.

The whole data directory was 594 MB, with two custom attributes per workflow.

## On a site of three nodes

We repeated the measurement with replication, closed runs, live starts and other spellings of the queries. Two queries missed the target
by far. Times are p50 / p99 in ms, from the first round of one run each, with three nodes on one 8-vCPU guest.

| Query | Before | After | Cause and change |
| --- | --- | --- | --- |
| `ExecutionStatus = 'Terminated' ORDER BY CloseTime DESC` | 1,892 / 2,684 | 18 / 49 | Open runs sort first, so it read all 900,000. A status that excludes open runs now bounds the scan |
| `Weight >= a AND Weight < b`, 0.1% | 524 / 1,234 | 20 / 44 | Each bound was probed alone and had too many postings. Ranges on one attribute are now intersected |
| The same, 2% | 100 / 130 | 29 / 63 | The same |

On that guest the wide ranges still missed, and got slower with each round (5%: 107, 121, 132 and 166 ms at p99), because the live starts
match nothing and sort first. With a guest per node, the same workload stays below 100 ms except in its first 300 queries;
docs/visibility.md has those figures. A second, larger probe might help ranges of 3 to 25%, and was not tried.

## One million runs on one node

0551d100, one node with 16 partitions and a heap of 2 GiB. It shared three cores with the client, which also sent 200 signals per second.
One run, with every answer checked. A test ran on the same cores during the first phases. Each time above a second has one or two samples.

| Call | Median |
| --- | --- |
| Count by type and `Running`, 800,000 matches | Timed out after 9.5 s, with `UNAVAILABLE`, which SDKs retry |
| Count by type and keyword | 3.6 s |
| Count of an integer range with the 20,000 oldest runs | 6.5 s |
| First page of that range | 7.6 s |
| First page without a filter | 8 ms |
| Lookup by workflow ID | 4 ms |
| The same beside eight full scans | 4.8 s |
| Start of a batch by type and range | 6.6 s |
| Its 32,000 signals | 38.6 s |
