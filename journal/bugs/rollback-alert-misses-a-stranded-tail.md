# `AnabranchHistoryRolledBack` stayed silent although a step ran twice

- **Found by:** a tester (a model), as user-5.
- **Showed as:** the old site returned after over 10 minutes. `rollback steps` listed a repeated payment, and the alert did not fire for 23 of 30 scrape offsets.
- **Cause:** the alert counted branch switches. Only the old site switches, seconds after its start, so Prometheus's first sample already has the increase. The active site stores the losing tail without a switch.
- **Fix:** `reconciliation_tails_total` counts the rollback records of such tails, and the alert has both counters. The active site has exported it as 0 since before the tail.
- **Options:** counting tails as switches would change a released metric.
- **Test:** `InputCasesTest.signalToATerminatedRunIsLateUntilAnOperatorDeliversIt` checks the counter at the active site.
- **Cost:** one more series per namespace.
- **Why the simulator missed it:** it evaluates no alerts.
