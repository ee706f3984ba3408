# A retried batch ran twice

- **Found by:** an independent tester's (a model's) record of requests under faults: 8 of 417 batch signals arrived twice. The same seed
  repeated it, with 8 of 460.
- **Cause:** The first attempt timed out at the client and ran. A retry succeeded 13 s later, after that batch had ended, and counted as a new use
  of the job ID. Only a repeat across a failover was refused.
- **Fix:** A job ID gets `ALREADY_EXISTS` for as long as its batch is retained. Temporal's development server does the same. This replaces the
  rule for repeats within 15 minutes of a failover.
- **Test:** `BatchScenarioTest.retryThatArrivesAfterTheEndOfItsBatchIsRefused`
- **Cost:** A program that reused a job ID needs a new one for each batch.
