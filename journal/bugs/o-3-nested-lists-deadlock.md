# o-3: concurrent lists of schedules deadlocked

- **Found by** an independent tester (a model), with a record of requests against the promises.
- **Symptom.** With no fault, 16 concurrent `ListSchedules` calls hung until their deadlines, and so did every list on the node. So did the lists and counts of activities and batches.
- **Cause.** Each holds one of eight reservations while the server lists the underlying runs, which needed another of the same eight.
- **Fix.** The server's own lists and counts have separate budgets. They call no further list.
- **Test.** `ScanLimiterTest.listsThatCallAnotherListDoNotWaitForEachOther`.
- **Cost.** Eight more lists and eight more counts can run on a node.
