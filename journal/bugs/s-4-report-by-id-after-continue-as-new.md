# s-4: a report by ID after continue-as-new completed another run's activity

- **Found by** an independent tester (a model), with a raw gRPC worker.
- **Symptom.** Both branches continued as new and dispatched activity "1", for orders A and B. Before the tail arrived, A's result was reported
  without a run ID, and completed B's activity.
- **Cause.** The lag-window refusal of record-1 compared the failover with the start of the current run. A report without a run ID names the chain, which is older.
- **Fix.** Without a run ID, a later run of a chain uses the chain's root version. A reset replaces that version, so a chain that was reset counts as older than any failover.
- **Cost.** The refusal of record-1 now covers these runs too, among them a chain that was both started and reset after the failover, and the later runs of an older parent's child.
  Tokens, and reports with the ID of a run that began after the failover, are unaffected.
- **Open.** A report without a run ID is still accepted for a new chain. If each branch has started its own chain with one workflow ID, it can complete the wrong activity
  (`resultOfALaterRunIsAcceptedWithoutTheTail` shows the acceptance).
- **Test.** `ActivityIdConflictTest.resultWithoutARunIdIsRefusedInALaterRunOfTheChain`, for continue-as-new and reset. Both cases failed without the fix.
