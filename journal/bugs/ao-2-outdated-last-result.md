# A scheduled workflow gets an older run's result

- **Found by** an independent tester (a model), clients.
- **Symptom.** After a run had completed with 300 KB, the next one got the result of an earlier run, and a failure that the success should have cleared.
- **Cause.** An oversized result was recorded like a close without a result.
- **Fix.** It is recorded as an empty result. An oversized failure already replaced the earlier one.
- **Test.** `ScheduledOutcomeTest.oversizedResultReplacesTheEarlierResultAndFailure`
- **Cost.** None. Temporal passes such a result on. The documented limit of 256 KB stays, because every transition of a schedule stores its progress.
