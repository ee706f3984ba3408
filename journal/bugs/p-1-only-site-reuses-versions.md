# The only site reused transition IDs after a loss (p-1)

- **Found by** an independent tester (a model).
- **Symptom.** A deployment of one site resumed from older data, on disk copies or with `--accept-data-loss`. A task token of the lost history then completed another activity.
- **Cause.** Such a deployment ignored restart IDs, because no other site can hold its entries. Task tokens and workers' caches do.
- **Fix.** It renews its versions after every restart without proof, like any other deployment. Its directory can be a copy too, so the next version can have been used since.
  Each version therefore rises by the time since the previous failover.
- **Test.** `OnlySiteRestartTest`. Three cases failed before; the fourth shows that a token survives an ordinary restart.
- **Rejected.** A renewal only with `--restored` or `--accept-data-loss`: a copy needs no option.
- **Cost.** Each restart of the whole site, also of `anabranch dev`, lists a failover to itself and gives a version of 14 digits. Workers drop their cached runs once.
  It assumes that the wall clock differs between two starts on one copy.
