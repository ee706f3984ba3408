# A standalone activity's USE_EXISTING answer is not final

- **Found by:** a tester (a model).
- **Showed as:** the retry of a start joined run 1 at the new site. Its stranded attempt had started run 2, which then won and ran.
- **Cause:** only the start of a workflow claimed the version when it joined a run.
- **Fix:** both starts call `StartLookup.claimJoinedRun`.
- **Test:** `StandaloneActivityTest.runThatAStartHasJoinedIsNotReplacedByItsStrandedAttempt`.
- **Cost:** at most one transition per activity and failover.
- **Why the simulator missed it:** its workloads start no standalone activity.
