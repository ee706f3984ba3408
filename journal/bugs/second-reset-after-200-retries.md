# A second reset lost the signal that had waited for a retry beyond the 200th

- **Found by:** a review (a model) of [the bound on a reset's reads](s-3-reset-reads-every-retry.md).
- **Showed as:** a signal waited for the 210th retry. A reset of the first run got it. After that run had handled it, a second reset of the first run lacked it. With 10 retries it had it.
- **Cause:** after 200 runs the reset skips to the current run, to find the last retry. After an earlier reset, the current run is no retry of the base run, so the search ended.
- **Fix:** each reset run names the run whose unhandled signals it took. The search follows those names back to the last retry.
- **Options:** a higher bound only moves the case.
- **Test:** `ResetBeforeRetryTest.signalThatWaitedForALateRetryReachesEachResetRunOnce`.
- **Cost:** up to two more runs are read for each earlier reset. The search ends at a deleted run, and at a reset that excluded signals.
- **Why the simulator missed it:** its chains are short.
