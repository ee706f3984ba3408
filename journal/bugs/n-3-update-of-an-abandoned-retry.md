# After a reset, an update that only an abandoned retry had run was never applied

- **Found by** an independent tester (a model), in the review of the fix of i-3.
- **Symptom.** The first attempt was reset, which terminated the second. The repeat of the second's update returned its result, and the open run lacked it.
- **Cause.** A reset reads only the runs that continued as new, so the updates of a retry or a cron run were neither reapplied nor excluded.
- **Fix.** The reset of a run that has a retry or cron successor recognizes only the updates that it copies, as in 0.2.0.
- **Test.** `SecondResetTest.updateOfAnAbandonedRetryRunsAgainAfterAResetOfTheFirstAttempt`.
- **Remains.** After such a reset, an update of an earlier run can run again. If the base run continued as new and a later one was retried, the symptom remains.
