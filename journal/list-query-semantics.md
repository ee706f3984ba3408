# List queries that differ from Temporal's

**Problem.** A tester (a model) found four queries with wrong answers. With one of them, `workflow terminate -q` ended a run that the query did not name.

**Method.** `ListQueryIT` sends every operator with every literal of 23 attributes, and 600 random combinations, to Temporal's development
server (1.31.0) and to one node. It takes 50 s on three cores. Its first run also found accents in `Text`, `BinaryChecksums`, unknown status numbers, `""` and `\n`.

**A wrong guess** was that the development server is always the reference. It never finds a custom `Datetime` equal to its own value, and it matches open
runs with `CloseTime > x`. Copying the latter would let a batch for recently closed runs reach open ones. `docs/visibility.md` lists these cases, and the test omits them.

**Text, negation and status ranges** changed only in the translation of the query. `Text` has no index, and a range of statuses becomes a list of their names. Stored indexes stay valid.

## Derived attributes in existing data

`BuildIds`, `BinaryChecksums` and `TemporalReportedProblems` derive from two new fields of the run's state. A run that sleeps through the upgrade lacks them.

| Option | Result |
| --- | --- |
| Fill them at the run's next workflow task | Sleeping runs are missing, and those are the ones that keep old code in use. A load also folds them from transitions whose index rows the earlier release has written, so no later change would add their postings |
| Rebuild every workflow | A rebuild starts at a checkpoint, which lacks the fields, and blocks the workflow |
| Read the history of each workflow's latest run once, and amend its state and index rows (chosen) | After `kill -9` of a 0.3.0 node with 301 runs of one build, the new release listed all 301 |

What remains: superseded runs are not amended. A rollback to a checkpoint from before the upgrade loses the builds before that checkpoint.

**Cost.** The first completed workflow task of a run rewrites its index row and adds one to three postings. Its effect on throughput was not measured separately.
