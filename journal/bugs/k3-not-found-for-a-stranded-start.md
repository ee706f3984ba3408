# K3: `NOT_FOUND` for a request that took effect later

- **Found by** a model that read the journal, and an independent tester (a model), record of requests.
- **Symptom.** A workflow's start and a signal were both stranded. The SDK's retry of the signal got `NOT_FOUND` at the new site, and the signal
  arrived with the tail. A caller that then sent it anew delivered it twice.
- **Cause.** `StrandedRequest` answered `UNAVAILABLE` only if the site knew of a run that was open at the failover.
- **Fix.** For 2 minutes after a failover with an open lag window, every client write gets `UNAVAILABLE` instead of `NOT_FOUND`, unless the
  tail can no longer affect its target. No SDK retries for more than a minute by default, so no SDK's retry is refused.
- **Test.** `LagWindowRefusalTest`: `signalToAStrandedStartIsNotRefusedWhileSdksRetry`, `terminationOfAStrandedStartIsNotRefused`.
- **Cost.** In those 2 minutes a call to a workflow that does not exist waits, and "signal, or else start" does not start. Signal-with-start is unaffected.
- **Remains.** An application that repeats a call later, with its own request ID, gets `NOT_FOUND`, whose message says that the earlier attempt can
  still take effect. The new site cannot tell that call from a new one, and the old site can have run the signal's steps already. The only exact answer is
  `UNAVAILABLE` for the whole outage, which was tried and reversed ([refusals after a retry](../refusals-after-retries.md)).
