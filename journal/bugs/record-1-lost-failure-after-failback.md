# After a failback, a lost failure ended the winner's running attempt (record-1)

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** East runs `charge_card`. After a forced failover, central's attempt fails as a duplicate. After a forced failback east's branch wins, and
  salvages central's failure. The order is canceled, and the result of the successful charge gets `NOT_FOUND`.
- **Cause.** `SalvageHandler.hasOwnAttempt` took "the attempt has a higher version than the failure" for "the losing branch lacks the attempt".
- **Fix.** The handler gets the history tree, and asks whether the failure's branch contains the attempt's start.
- **Options.** For an attempt that has failed, the state has only the version of its start. Storing the ID would be exact, but states that an earlier release folded
  lack it. The winner's last transition of that version stands for it instead.
- **Test.** `SalvageTest.lostFailureOfALaterVersionSparesTheAttemptsOfTheWinner`.
- **Cost.** After a failback, a lost failure is not salvaged if both branches share an earlier failed attempt and the winner has stranded transitions of that
  attempt's version. The winner then makes its own next attempt.
- **Why the simulator missed it.** No invariant forbade a salvage, and `SavedStepInvariant` compared versions as the handler did.

A review (by a model) found `SavedStepInvariant.checkNotFailed` weaker than before in three cases. It again rejects a start after the final failure on the same branch.
It still checks only the failure of the highest version, and accepts a start before the fork if the branch has a later transition of that version, because the state has only an attempt's version.

## The exact start

Both remaining cases are closed. The second hid a real fault: with a shared failed attempt and any stranded transition of its version, a step whose final failure the site stored was attempted again.
The state now has the ID of the failed attempt's start, and the earlier rule applies only to a state that an earlier release has folded. That costs about 10 bytes per retried activity.
The invariant asks the tree for each start, and checks each failure. It excuses one that a later failure has superseded, as it did before the fix.
Test: `SharedAttemptSalvageTest.lostFailureIsSalvagedIfTheWinnerHasOnlyAnAttemptThatBothBranchesShare`.

Two exemptions of the invariant were wider than the server's rule. A released attempt counted as the winner's own, and one release on any branch turned `checkSalvagedFailure` off for that step.
A postponement counted as an operator's change if it shared a control operation's transition. Both now require their exact cause. The remaining difference from 0f843d5b is the fix itself:
the winner's own attempt can have the lower version.
