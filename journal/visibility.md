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

## Answers from the indexes

The table above had three causes: a count read each candidate run, a range above 256 postings was no index at all, and scans shared one FIFO queue and
eight slots with lookups.

| Question | Options | Choice |
| --- | --- | --- |
| Intersections | Bitmaps (RoaringBitmap, Lucene), or a join of the stored postings | The join. Bitmaps need a dense number for each run: a read before each write, or an index in memory that every new leader rebuilds. The postings of one term are already in run key order. Not built, so not measured |
| Ranges | Statistics, or a race | A race. Three quarters of each slice sort the range's run keys, and the rest continues the ordered scan, which skips once the sort is complete |
| A range beyond memory | Refuse it, or keep its first keys | The first keys, and another pass afterwards. A node sorts 256,000 keys at most |
| One snapshot per slice | Hold one snapshot, or track changes | Track them. The listener tells each running scan of the runs that change, and those are read instead of joined. Otherwise a run that moves within a range is missed |
| Count by type | The join, or counters | Counters. The join of 1.8 million postings took 4.2 s in a cold process, and the counters 4 ms |
| Counters for old data | A marker row and a backfill in every partition, or on demand | On demand. The counters by type are complete exactly if their sum equals that of the counters by status, so no marker is stored |
| Isolation | More slots, or a second attempt | A query that needs over 32 slices on a node fails and starts again in other slots. More slots only move the threshold |
| Order of slices | Round robin, or the fewest slices first | The fewest, in powers of two, then the oldest scan. A first draft capped the rank, which would have starved a query of 65 slices behind older long ones |

A step writes no visibility row, before or after. A start writes one more counter row, and a close two. That cost was not measured.

Three alternating runs on an idle machine, as in docs/performance.md: fb954b51 against addc2365. Ranges of the medians, in ms. Only the new version had a pass to warm up.

| Call | Before | After | Change that causes it |
| --- | --- | --- | --- |
| Count by type and `Running` | 7,358, and two timeouts | 3 to 8 | Counters |
| Count by type and keyword | 913 to 1,440 | 172 to 335 | The join |
| Count of a range | 2,367 to 2,931 | 17 to 26 | Sorted ranges |
| First page of that range | 2,525 to 2,537 | 20 to 23 | Sorted ranges |
| Lookup beside eight full scans, longest | 9,403 to 9,504 | 206 to 332 | Scheduler and second attempt |
| Start of a batch | 6,775 to 9,143 | 65 to 66 | No count |
| Its 32,000 signals | 36,790 to 42,540 | 6,018 to 6,386; 8,539 to 11,050 in the first pass | See below |

The batch, on one node with three cores of a busy machine and no other site:

| Version | 32,000 signals in s | p99 of live signals in ms; 20 to 40 without a batch |
| --- | --- | --- |
| Indexes, pages of 500 | 17.4 | 54 |
| Pages of 2,500, 100 concurrent loads | 7.8, 8.6; later 11.2, 8.0 | 80, 92; later 116, 100 |
| Pages of 2,500, 25 concurrent loads, alternated with the later runs | 10.7, 9.2, 9.4 | 58, 34, 38 |

We kept 25, because live calls matter more than the batch. I expected the indexes alone to fix the batch, but each page builds its candidate set again, so
the list took as long as the calls. Reading the next page during the calls of this one would hide that and a round trip. It was not tried, because it changes when a page is confirmed.

A cluster of 0.3.0 with 20,000 workflows was upgraded, and its counts were right at once. Its active site was then killed during a batch of 16,000 signals from Temporal's CLI.
Python's SDK read every history afterwards: each target had exactly one signal.

The final measurement, at 0dde9945, is in docs/performance.md. It had two shared cores and one site, where the batch sent 2,400 to 2,900 signals per second. A repeat of the runs on six idle cores, three side by side,
exceeded its timeout of 300 s without output, so the batch's rate on such a node with 25 concurrent loads is unknown.
