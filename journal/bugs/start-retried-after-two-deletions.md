# A start that is retried after two deletions starts a second run

Found by simulator seeds 4001298 and 4002017, on d5a50784.

A start makes run A, and a reset or continue-as-new makes B. B is deleted. Another run starts and is deleted too. A retry of the first start then
began a second run, although A was still stored, and a retried reset got `NOT_FOUND`.

The state names the requests of its last run, and they enter the request table when that run is replaced. A start after a deletion listed nothing,
because there was no current run. The summary of the deleted run still recognized them, until the next deletion overwrote it.

A start now lists the requests of the last run, also of a deleted one that was not the first of its chain. `RetryAfterDeletionsTest` has three cases that failed before.
The first attempt listed them for every deleted run. `TombstoneCasesTest` showed that this keeps a row for a chain of which nothing is stored.
