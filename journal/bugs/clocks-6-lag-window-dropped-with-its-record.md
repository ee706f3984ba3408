# An open lag window was forgotten after 200 failovers (clocks-6)

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** East dies with a stranded start. After 200 graceful failovers between the other sites, a signal gets `NOT_FOUND` and the reports claim to be complete.
- **Cause.** Lag windows are derived from the namespace's failover records, of which `FailoverEditor` kept the last 200.
- **Fix.** It also keeps the last 32 forced or automatic failovers from each site. The metadata group does not know which windows are open. But a site's windows close in
  order, so while a dropped one is open, the 32 later ones are too, and every answer that awaits a tail still does.
- **Test.** `FailoverEditorTest`.
- **Cost.** Up to 32 more records per site.
- **Why the simulator missed it.** A seed has at most a few dozen failovers.
