# The memory budgets did not follow the heap

- **Found by** the developers' load tests (models); see [call-memory.md](../call-memory.md).
- **Symptom.** A mix of large calls held up to 900 MB, and killed nodes with heaps of 620 MiB.
- **Cause.** The budgets were constants.
- **Fix.** The budgets for large loads, background loads, resets and rebuilds are each a sixteenth of the heap, up to the former 128 MiB.
  Those for queries and history reads shrink below a heap of 1 GiB.
  One operation at the size limits needs hundreds of MiB whatever the budgets, so a node whose client or peer port is beyond loopback refuses a heap under 1 GiB.
- **Rejected.** Refusing it on loopback too. Many nodes on one machine run well in 256 to 512 MiB with small payloads. They log a warning.
- **Test.** `MemoryBudgetScenarioTest.smallHeapLoadsOneLargeWorkflowAtATime` and `StartupChecksTest.aListenerBeyondLoopbackNeedsAHeapOfOneGibibyte`. The mix of eight kinds of call was not run again.
- **Cost.** With a heap of 1 GiB, one large workflow loads at a time instead of three.
- **Still open.** Large calls can exhaust a smaller heap of a node on loopback. With 128 MiB, eight workflows that grew to 18 MB at once killed `anabranch dev`.
  With 256 MiB it survived that, but the mix of `LargeCallsIT` killed one of three nodes. So a lower minimum for loopback is no fix, and the full minimum would stop
  existing local clusters with small heaps. `StartupChecksTest.aNodeOnLoopbackRefusesAnInsufficientHeap` is expected to fail.
- **Failed attempt: scale the remaining budgets.** Three nodes held 24 workflows of 19 MB, and 762 callers read, signaled, queried, reset and polled them for a minute. Each line ran once.

  | Heap | Budgets | Result |
  | --- | --- | --- |
  | 1 GiB | Unchanged | No node died. At most 766 MB after a full collection |
  | 400 MiB | Unchanged | Two nodes died |
  | 400 MiB | Those of requests, responses, connections, lists, heartbeats and replication at three eighths | Two nodes died |

  The likely reason is that each budget admits one operation of any permitted size. What remains is to refuse the heap on loopback too, or to lower the size limits with the heap.
