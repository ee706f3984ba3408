# A stranded termination ends the run of a later reset (open)

- **Found by:** a review (a model), and reproduced in the simulator.
- **Symptom:** A client terminates a run and resets it, and both are stranded. It repeats the reset at the new site. When the old site returns, the new run is terminated.
  The rollback record lists the termination as re-injected, and a further reset restores the run.
- **Cause:** A termination is carried over to its chain, and a reset continues the chain. A cancellation takes the same path.
- **Failed attempt:** Dropping a termination if the winner has reset the chain under a later failover version. It also dropped one that no reset had followed at the old site,
  so an operator who did not know of it kept a terminated workflow running, against promise 3 (`terminationReachesAChainThatOnlyTheWinnerHasReset`).
- **Not built:** Only the losing branch tells the two cases apart, and its reset can arrive after the termination. The termination would have to wait for the whole tail.
- **Test:** `TerminationBeforeResetTest.terminationSparesTheRetryOfTheResetThatFollowedIt`, an expected failure
- **No bug:** Without a repeat, the reset rolls back inside the lag window and is reported, and the run ends terminated (`lostResetIsReportedAndCanBeRepeated`).
