# One namespace's waiting calls blocked every other namespace

- **Found by** a developer (a model), with the first test that drives the limits on real processes.
- **Showed as:** 64 updates of 512 KiB waited for a worker that was down. Every wait for a result, update and query of every namespace on that node was then refused. A burst of 1,000 lists refused other namespaces' lists.
- **Cause:** only calls that do not wait, and polls, were divided among namespaces. Eight other bounds had one counter for all.
- **Fix:** `NamespaceShares`, the rule that polls already had, now bounds the count and bytes of waits, the bytes of requests at the frontend and at the leader, lists and counts, a partition's queries and waiters, and the runs that queries hold.
  A namespace keeps the documented limit, and the capacity is a quarter larger. The counts of 250,000 polls and queues, which bound first on a heap over 3 GiB and were not divided, are replaced by a cap on the bytes.
- **Sibling:** 100,000 waits took about 400 MB whatever the heap. With 68,000 polls, a node with 1 GiB had 690 MB in its old generation. Waits now get a quarter of the heap.
- **Also:** an overlong ID of a schedule, batch or standalone activity was refused as a `WorkflowId` with another length and limit.
- **Tests:** `LoadLimitsIT`, of which 11 of 16 cases failed before; `RequestLimitsIT.limitsIdsThatGetAPrefix`; `AdmissionControllerTest.waitsOfOneNamespaceTakeAQuarterOfTheHeapAndLeaveRoomForAnother`, which was not run before the fix.
- **Not divided:** the bytes of HTTP responses, whose small calls are always admitted. HTTP request bodies were [divided later](http-bodies-block-other-namespaces.md). The operations that wait for a partition's loads were [divided later](waiting-operations-block-other-namespaces.md).
- **Cost:** a map update instead of an atomic addition, twice per call; not measured. Up to a quarter more memory when several namespaces are at their limits. With 1 GiB, 65,536 waits instead of 100,000.
- **Why the simulator missed it:** its load reaches no limit.
