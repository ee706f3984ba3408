# Memory that clients could grow without a bound

Found by reading: a tester (a model) listed the leads, and a developer (a model) went through every scan of stored rows. None was reproduced on processes.

| Holder | Cause | Fix | Test |
| --- | --- | --- | --- |
| `HeartbeatStore` | It charged the serialized size of parsed messages, and nothing for an entry | It keeps bytes, and charges keys and entries | `HeartbeatStoreTest` |
| `RunCounters` | One count per division for a whole session | At 1,024 counts it starts a new generation of rows | `ManyDivisionsScenarioTest` checks the counts, not the memory |
| A snapshot's purge boundary | It read all pending inputs, also those after the boundary | It stops at the boundary, and waits while they exceed 64 MiB | None |
| Index keys | Each contains the attribute's name, which had no limit | 255 bytes | `IndexScanTest.oversizedAttributeIsRefusedForEveryCaller` |
| A schedule's search attributes | Only runs had the limit of 40 KiB | The shared validation has it | The same |

## The other reads of stored rows

| Read | Bound |
| --- | --- |
| Timers, backlogs, outboxes, dirty flags, sweeps, origin logs, pending inputs, input expiry, transition purges | Pages |
| Histories, folds, branch pages, snapshots, reports, lists | Pages with a limit in bytes, which one row can exceed |
| Heads, checkpoints, single runs | The limit of the state, with a reservation above 128 KiB for loads and runs |
| Searches for a request, an adoption or a scheduled start; branch descriptions; step reports | They hold one row at a time, but read all runs or transitions of the workflow ID in one call |
| Wake times of jobs; rollback records | One small item per schedule; per lost step or input |

## Signals that reopen closed runs

- **Found by** a developer (a model), from the tester's lead about `LateSignals.deliverSignal`. Reproduced in the simulator only.
- **Cause.** A re-injection, or an operator's delivery of a late signal, held the run's events without a reservation. Each partition runs 32 re-injections at once, and a run has up to 50 MiB.
- **Fix.** Both reserve memory as a reset does, until their commit.
- **Test.** `ReopeningMemoryScenarioTest`. Both cases failed before.

## Still open

| What grows | Test, expected to fail |
| --- | --- |
| The record of a switch has a description of each lost input and step of one workflow ID, in one row | `StoredWorkScenarioTest.switchDescribesALongTailInBoundedRows` |
| A rejected update keeps its arguments on disk until its run is deleted | `HeartbeatStorageScenarioTest.rejectedUpdatesAreFreed` |
