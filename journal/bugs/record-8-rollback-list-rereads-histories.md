# `rollback list` printed nothing for minutes

**Found by** a tester (a model) of 0.4.0: four workflows lost 1,000 steps each, and the command printed nothing in 150 s. Another one saw 125,000 records take 100 s to over 7 minutes, and a change of leader fail the command.

## Causes

1. A record's outcomes come from its workflow's whole forked history. Each page read that history again, and its cost then ended the page after one record. A long tail has a record per commit.
2. Each record also visited all steps of that history, to find its unfinished ones.
3. A page of 500 records gave each partition an equal share. With 512 partitions, a tail in one of them advanced by one record per 1,024 calls.
4. The command printed only after the last page, and applied `--since` after the server had derived every outcome.
5. A report's call failed when its leader was replaced.
6. `rollback steps` read the partitions strictly in sequence (J55).

## Fix

| Option for cause 1 | Why or why not |
| --- | --- |
| Larger pages | With more long forks in a partition than one page can read, a page again has one record per history |
| Order the records by workflow | No state, but `--cursor` and the order inside a partition are documented |
| Cache the outcomes while the tree is unchanged | A live workflow changes its tree between any two pages |
| **Cache them for one listing** | Chosen. The cursor carries a random ID while `has_more` is true. The first page's outcomes were always as old as the listing, so the later ones may be too. A record that is newer than the cached read causes a new one |

`StepOutcomes` indexes one history by step key and by start. A page reads only the partitions that had more records, and a last page reads all, so that its gaps still vouch for the list.
The server applies `since_time`, and the command prints each page. `ReconciliationControl` repeats every read-only report at the next leader.
`rollback steps` reads the first pages of up to 32 later partitions concurrently, as many as it expects to fit on the page.

**Cost:** up to 32 MiB of heap per node during a listing. A listing can end with an empty page. If one node's long forks exceed that cache, about 500,000 lost steps, their histories are read again.

## Measured

On shared cores at a load average of 50 to 65, where the command needed 1.8 s to start and fail to connect.

| Case | First line, s | All, s |
| --- | --- | --- |
| The tester's four tails, 4,021 records. `rollback steps` took 4.5 s | | 7.5, against over 150 |
| 102,992 records in 24 partitions on three nodes: 100,000 rival starts, and eight tails of about 700 steps | 3.7; 2.9; 3.0 | 18.5; 22.0; 12.4 |
| The same, with a node killed after the first line | 2.3 | 10.5 |

The concurrent reads of `rollback steps` were not timed on a large site.

## Tests

`RollbackPagingTest`. With the listing ID, the selection of partitions or the retry removed, the case for each fails. The simulator and `check` missed it because their tails have few steps, and they count no reads.

Wrong guess: the first test of a change of leader passed without the retry. The page first waits 2 s for the gaps, and the election fits into that. The leader now pauses during the read itself.
