# A reset of an oversized history killed nodes

- **Found by** an independent tester (a model), guards.
- **Symptom.** A reset to event 4 of a history of 572 MiB killed the leader, and its retry the next one.
- **Cause.** The reset, and the delivery of a late signal, read the whole run before they checked any limit.
- **Fix.** The read keeps only the events that the reset copies or needs, and stops with `INVALID_ARGUMENT` at 64 MiB of them.
  A late signal to an open run keeps none.
- **Test.** `OversizedHistoryScenarioTest`.
- **Cost.** A kept event is parsed twice.
