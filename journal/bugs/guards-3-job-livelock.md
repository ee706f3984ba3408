# A schedule or batch never advanced if some calls were refused

- **Found by:** an independent tester (a model), guards
- **Symptom:** Under a rate limit, or with large inputs, a backfill or batch repeated its burst for ever.
- **Cause:** One refusal discarded the results of the whole burst, and the duplicates used up the limit again.
- **Fix:** A step records what has succeeded, and repeats only the rest. A job's reads have no rate limit, because the reads of a batch
  reset would use all tokens.
- **Test:** `ScheduleActionScenarioTest.rateLimitedBackfillStartsEveryTime`, and the `rateLimited` cases of `BatchScenarioTest`.
- **Cost:** None.
