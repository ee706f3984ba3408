# A fairness key spent its rate on ended tasks

- **Found by** `IdlePollerInvariant`, in seeds 22 and 120 of the first 120 without faults.
- **Symptom.** With a rate of 1 per key, each terminated, paused or timed-out task delayed the key's next start by a second, beside idle workers. A key whose tasks end faster than its rate would start none.
- **Cause.** [The fix for the queue's rate](rate-limit-spent-on-ended-tasks.md) returns the token of an obsolete hint. A key without tokens is also blocked until its refill timer, and the refund did not unblock it.
  By then the bucket was full, so the returned token was lost.
- **Fix.** `QueueLimiter.refundHint` resumes the key.
- **Test.** `StaleOfferTest.endedTasksDoNotCountTowardsTheRateOfTheirKey`.
- **Cost.** One more attempt to assign tasks for each refund, on queues with a rate per key.
- **Why the simulator missed it.** Its random seeds had no limits, and nothing bounded a task's wait.
