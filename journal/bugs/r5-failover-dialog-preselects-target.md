# R5: the failover dialog chose a target by itself

- **Found by** an independent tester (a model), console.
- **Symptom.** The active site changed while the dialog was open. The dialog reopened with another target and enabled its button within 20 ms, so a click moved the namespace to a site that nobody had chosen.
- **Cause.** `openFailoverDialog` preselected the first standby. The selectors also stayed editable during a request, and the dialog outlived its page.
- **Fix.** No target is selected until the operator picks one. The selectors are locked during a request, and navigation closes the dialog.
- **Tests.** `console.test.js`, run by `ConsoleIT`: "an open failover dialog follows another failover…" and "locks the selectors during a failover…".
- **Cost.** One more click for each failover.
