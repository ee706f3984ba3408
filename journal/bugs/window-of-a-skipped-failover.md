# A lag window stayed open for ever after a quick failback

- **Found by** an independent tester (a model), on real processes. Release 0.4.0 has it too.
- **Symptom.** With all sites caught up, `namespace describe` printed `Lag window open in 2 partitions`. The runbook waits for that line to end.
- **Cause.** A partition had not activated before the next failover, to another site. The report took a later activation's window only from the same site, because another site can have an activation that has yet to arrive.
- **Fix.** It also takes it once the skipped version is complete.
- **Test.** `FailoverScenarioTest.windowClosesIfAPartitionHasSkippedAFailover`.
- **Remains.** If the skipped site never returns, nobody knows whether it had activated, and the window stays open. It is reported as lost once that site is retired.
- **Cost.** None.
- **Why the checks missed it.** No rule requires that every window closes.
