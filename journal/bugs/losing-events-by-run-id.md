# A site that is not active returns losing events by run ID

- **Found by:** a tester (a model), as record-7.
- **Showed as:** a read by run ID with `wait_new_event`, or in reverse, returned an event that had lost. The plain read got `UNAVAILABLE`.
- **Cause:** the check was meant for workers, which send neither. The guarantees promise it for every read by run ID.
- **Fix:** every read by run ID that returns events is checked.
- **Test:** `InactiveSiteCasesTest.isolatedSiteWithholdsLosingEventsFromEveryReadByRunId`.
- **Cost in availability:** such a read of unconfirmed events asks the active site, and fails if none answers. A read without a run ID is still served.
- **Why the simulator missed it:** `StableHistoryInvariant` accepts any branch that wins at the answering site.
