# A graceful failover still failed some waits of Core clients

- **Found by:** an independent tester (a model), clients
- **Cause:** [The first fix](clients-4-long-polls-fail.md) omitted TypeScript, whose `NativeConnection` is Core's, and every call with a deadline of at most 20 s.
- **Fix:** TypeScript's waits end after 5 s too. Only an update keeps a short deadline, because only it fails at that deadline.
- **Remains:** A query, or an update with a deadline of 11 to 20 s, fails if a balancer closes its connection after 10 s. A query has no empty
  response, and an empty response to the update would restart its deadline.
- **Test:** `LongPollDurationTest`
- **Cost:** A waiting TypeScript client makes four times as many calls.
