# t-1: reports of many retries exhausted the heap

- **Found by** an independent tester (a model), who attacked the bound on reports of steps.
- **Symptom.** Three concurrent `rollback steps` calls, for workflows with 80,000 attempts and inputs over 4 KiB, ended a node with 1 GiB of heap.
- **Cause.** Each attempt had its own copy of the truncated input, which the bound counted once.
- **Fix.** The attempts of an activity share it.
- **Test.** `TrackedExecutionTest`.
- **Cost.** None.
