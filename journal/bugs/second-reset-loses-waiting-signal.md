# A second reset lost the signals that no run had handled

- **Found by:** a model, as a limit of [the fix of n-3](n-3-update-of-an-abandoned-retry.md). The tests reproduced it.
- **Symptom:** A signal waited for a cron run or a retry, and the earlier run was reset twice. The first reset run had the signal, and the second did not.
  An unhandled signal that arrived between two resets was lost too, also without cron.
- **Cause:** A reset took unhandled signals only from an open successor of its base run. The first reset terminates that successor, and its own run is none.
- **Fix:** `UnhandledSignals` also takes them from a terminated retry or cron run, and from the chain's open run. Copies that the first reset made are counted
  against the signals that the new run gets anyway.
- **Rejected on paper:** Taking all unhandled signals of the open run. After a reset of another run, those include copies of signals which that run has handled.
- **Unchanged:** A signal that was sent to the first reset run, and handled by it, is not repeated, as on Temporal.
- **Test:** The four cases of `ResetBeforeRetryTest` with several resets, and `UnhandledSignalsTest`.
- **Cost:** A reset whose base run leads to no open run reads one more run. A signal during that read causes `UNAVAILABLE`, as in a first reset.
- **See also:** [Resets of two different runs](resets-of-two-runs-lose-signal.md) still lost such a signal.
