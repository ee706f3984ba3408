# A stranded termination ended the run of a later reset (partly fixed)

- **Found by:** a review (a model), and reproduced in the simulator.
- **Symptom:** A client terminates a run and resets it, and both are stranded. It repeats the reset at the new site. When the old site returned, the new run was terminated.
- **Cause:** A termination is carried over to its chain, and a reset continues the chain. A cancellation takes the same path.
- **Failed attempt:** Dropping a termination if the winner has reset the chain under a later failover version. It also dropped one that no reset had followed at the old site,
  so an operator who did not know of it kept a terminated workflow running, against promise 3 (`terminationReachesAChainThatOnlyTheWinnerHasReset`).
- **Fix:** Under that condition, re-injection waits for the whole tail and reads the losing branches (`LostResetScan`). It drops and reports the input only if a reset there has undone it.
- **Tests:** `TerminationBeforeResetTest.terminationSparesTheRetryOfTheResetThatFollowedIt` and `terminationWaitsForTheResetInTheRestOfTheTail`,
  `RetriedCancelTest.cancelThatALostResetUndidSparesTheRepeatedReset`
- **Cost:** A stranded termination or cancellation of a chain that the new site has reset waits for the partition's whole tail, and so do the inputs behind it. Each reads the losing branches once.
- **Remains:** The tail stops between the input and the reset for 5 minutes, or the winner tries to close the chain at that point. The input is then delivered, and a further reset restores the run
  (`terminationSparesTheRetryOfAResetInAStalledTail`, an expected failure). Without that timeout, a valid termination would wait for as long as its site is down.
- **No bug:** Without a repeat, the reset rolls back inside the lag window and is reported, and the run ends terminated (`lostResetIsReportedAndCanBeRepeated`).
