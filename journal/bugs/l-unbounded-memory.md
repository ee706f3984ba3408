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

## Rejected updates

- **Cause.** An admission is a transition, which kept the update's arguments until its run was deleted, and a rejected update counts towards no limit.
- **Fix.** Arguments of 256 bytes or more are freed like [superseded heartbeat details](b-5-superseded-heartbeats.md), once every site has the rejection.
- **Test.** `HeartbeatStorageScenarioTest.rejectedUpdatesAreFreed`, which was expected to fail; `HeartbeatPurgeTest.onlyTheArgumentsOfARejectedUpdateAreFreed`; `TransitionLedger` in every seed.
- **What remains.** The transitions themselves stay, as do those of heartbeats and retries, because each is the parent of the next. A limit on their number would fail what Temporal runs.
  `HeartbeatStorageScenarioTest.smallHeartbeatsAreFreed` is expected to fail.
