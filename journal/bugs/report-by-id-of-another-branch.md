# A report by activity ID completed another branch's step (record-5, K13, K62)

- **Found by** independent testers (models), on real processes.
- **Symptom.** Two branches give one activity ID to different steps, and order A gets the receipt of order B.
- **Causes and fixes.**

  | Trigger | Cause | Fix |
  | --- | --- | --- |
  | A failback (record-5) | An activity of a version below the awaited one counted as known to that site | `AwaitedTails` asks the tree, or else the watermarks with which that site activated its version |
  | The lost attempt has the longer timeout | The refusal ended with the timeout of the winner's activity | It lasts until the lag window closes |
  | Each site started the workflow ID, and the report has no run ID | Only runs older than the failover were checked | Without a run ID, every run is checked |
  | IDs such as `step-3` | Only generated IDs were compared with stored losing branches | Any ID is, if no codec has changed the input |
  | The lost step has stored this report, and its worker repeats it | Only running attempts counted | An equal outcome counts too, unless the winner has ended that step as well. A tester showed that the next step with a reused business ID was otherwise refused |

- **What remains.** While the old site is down, `step-3` cannot be told from `customs-filing-4711`. Refusing both would stop the recommended use of reports by ID for the whole outage.
  A report that arrives after its attempt's timeout is not recognized either. Without that end, the winner's step could never be completed by ID.
- **Test.** `ActivityIdConflictTest`. `resultCompletesNoOtherStepIfTheApplicationCountsItsSteps` shows the remainder.
- **Cost in availability.** While a lag window is open, an activity with a generated ID that the old site does not know cannot be completed by ID, unless the report names a run
  that started after the failover. Its attempts time out. Before, that ended after one start-to-close timeout, and spared later chains. `--unknown-workflow-timeout` bounds it.
  A business ID whose plain input differs between the branches, for example by a timestamp, is refused for one timeout of the lost attempt. Reports by token are not affected.
- **Why the checks missed it.** No simulated worker and no rule of `check` reported by activity ID.
