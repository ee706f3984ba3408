# A limited schedule ran one action too many after a forced failover

- **Found by:** an independent tester (a model), once, under `CancelOther`. Random scenarios in the simulator showed it in 5 of 600 cases, and also under `TerminateOther` and `Skip`.
- **Cause:** A time that was already buffered at the takeover reserved no action. And if more times were due than actions remained, the two sites could spend them on different times.
- **Fix:** Buffered times reserve actions too. If the actions do not suffice, the reserved times wait until all orphans are known (`ActionLimit.withholdsAction`).
  `AllowAll` and `BufferAll` start every time in order, so they do not wait.
- **Test:** `ScheduleLimitFailoverTest`
- **Cost:** Such a schedule starts nothing until the old site returns or is retired. Before, it started one or two actions and then waited as long.
