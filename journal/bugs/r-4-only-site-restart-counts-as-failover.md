# A restart of the only site had the side effects of a forced failover (r-4)

- **Found by** an independent tester (a model). A regression of the fix of p-1.
- **Symptom.** After a clean restart of a deployment of one site, the result of a started sticky task got `NOT_FOUND`, so its local activities ran again.
  The metrics of `AnabranchFailover` and `AnabranchStepsStalled` were set.
- **Cause.** The version renewal is recorded as an automatic failover. `WorkerCachePolicy`, `StalledSteps` and `FailoverModule` took it for one that leaves a branch and workers at another site.
- **Fix.** The record has the flag `only_site_restart`, and those three checks skip it. The renewal, the eviction of workers' caches and the check of a token's transition ID are unchanged.
- **Test.** `OnlySiteRenewalTest`. Three cases failed before; the fourth shows that a sticky task of lost history is still refused.
- **Cost.** One more field in the failover record, which earlier releases ignore. A start on disk copies cannot be told from a restart,
  so the stalled-steps metric omits attempts that ended only in the lost history, as in 0.2.0.
