# One UpdateActivityOptions call killed nodes

- **Found by** an independent tester (a model), guards.
- **Symptom.** A retry policy of 2.4 MB for 2,000 pending activities exhausted the heap of two nodes.
- **Cause.** Each activity got a copy, and the size of a transition was checked only after the handler.
- **Fix.** The copies of one call may have 4 MiB, and its mask is parsed once. For all other handlers, `Decision` checks the limit of 64 MiB at each record.
- **Tests.** `RequestLimitsTest.refusesActivityOptionsWhoseCopiesAreTooLarge` and `refusesARecordBeforeTheTransitionExceedsItsLimit`.
