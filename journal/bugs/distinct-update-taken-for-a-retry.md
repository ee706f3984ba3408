# A dropped update was reported as accepted because of another update with its ID

**Found by** a review of commit c71c75a6 (a model), and reproduced in the simulator. Both cases date from [the recognition of retries](h-4-retried-update-reported-as-dropped.md).

| Case | Fix | Test in `RetriedUpdateReportTest` |
| --- | --- | --- |
| The dropped update named its run or chain, and another chain had accepted an equal one | The receipt records that a run was named. Such a request can have a retry only in its own chain | `updateThatNamesItsChainIsNoRetryOfAnEqualUpdateOfAnother` |
| The names or arguments differed, and a purge had freed either request | The row of the update's ID keeps a hash of both | `otherUpdateWithTheSameIdLeavesItDroppedAfterAPurge` |

**Cost:** About 30 bytes for each accepted update, and a hash of its arguments. Format version 3 records the named run.

**Unchanged:** An update that names no run, and has the ID, name and arguments of one on the other branch, is its retry. The requests are the same in every field that an SDK keeps.
