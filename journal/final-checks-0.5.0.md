# The last checks of release 0.5.0

All testers were models. The machine was shared with other runs.

## Simulator

| Commit | New seeds | Failed | Causes |
| --- | --- | --- | --- |
| 208af0e3 | 6,000 | 7 | Four: [no failover while settings change](bugs/settings-changes-prevent-a-failover.md). One each: [a refused result](bugs/refused-result-salvaged-after-a-deletion.md), [a deleted page](bugs/copy-deletes-the-last-intact-page.md) and [a wrong check](bugs/archive-check-reads-a-stale-standby.md) |
| d31ec17b | 7,000 | 11 | Five: [a refused update](bugs/update-refused-after-its-run-is-deleted.md). Four: wrong checks of [deliveries](bugs/checks-of-a-reinjected-delivery.md) and of [a failover](bugs/simulated-operator-repeats-a-refused-failover.md). One each: [a repeated step](bugs/purged-input-discards-a-later-result.md), and [a read at a standby](bugs/archive-read-ahead-of-a-standby.md), which is open |

Each fixed seed passes on its own commit with its fix applied. About one seed in 700 failed, so further batches will probably find more. No large batch has run on the final code.

## Real processes

| Check | Commit | Result |
| --- | --- | --- |
| A tester's record of 131,686 acknowledged calls, in seven seeds | 208af0e3 | Only known issues |
| Another tester's run of that checker, with 82,000 calls in five seeds | 94a9e987 | Only known issues: an update in another chain, and the retry of a termination |
| 229 random programs with overlapping steps | 94a9e987 | No violation |
| `soak` for 30 minutes | 94a9e987 | Passed |
| An upgrade from 0.4.0 under load with a failover, and a restore of its backup | 94a9e987 | Every history is equal |
| The 87 scripts that showed the bugs of 0.4.0 | 94a9e987 | None shows its bug. Their controls passed on 208af0e3 |

The record check omits schedules, batches, versioning, queue limits, clocks and overload.
Six scripts had lost their preconditions through the fixes, or had an old alert rule, and were replaced. Each replacement fails on 0.4.0.

## What the testers of the fixes showed

Four testers examined the last fixes, and found eleven faults. Five were regressions of those fixes, and a sixth showed only in [the benchmark at full scale](bugs/fetches-of-tails-flood-a-thin-link.md#the-large-rollback-did-not-finish).
Most came from the waits for a losing tail, whose unit tests have few workflows and fast links. A change there needs a thin link and that benchmark before it counts as done.
