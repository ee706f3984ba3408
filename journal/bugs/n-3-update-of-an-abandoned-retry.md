# After a reset, an update that only an abandoned retry had run was never applied

- **Found by** an independent tester (a model), in the review of the fix of i-3.
- **Symptom.** The first attempt was reset, which terminated the second. The repeat of the second's update returned its result, and the open run lacked it.
- **Cause.** A reset reads only the runs that continued as new, so the updates of a retry or a cron run were neither reapplied nor excluded.
- **First fix, incomplete.** The reset of a run with such a successor forgot all update IDs. An earlier run's update could then run again, and the
  symptom remained if the retry followed a continue-as-new.
- **Fix.** The reset reads all successors. From the first retry or cron run on, it excludes the accepted updates one by one, and reapplies only the
  signals that no workflow task has handled. An excluded update now takes one hash, not one for each earlier reset.
- **Rejected.** Reapplying all their signals: the reset of yesterday's cron run would repeat each signal of the runs since. Temporal reapplies none.
- **Test.** `ResetBeforeRetryTest` (three of its five cases failed with the first fix), `SecondResetTest`, `ExcludedUpdatesTest`.
- **Cost.** The reset of a cron run or an attempt reads each later run.
- **Remains.** The reset run recognizes no earlier update if over 2,000 are excluded (`ExcludedUpdatesTest`, an expected failure), if a later retry
  or cron run is deleted, or if one is excluded below format version 3. Temporal never recognizes them.
