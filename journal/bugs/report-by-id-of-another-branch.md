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

- **What remains.** While the old site is down, `approval` cannot be told from `customs-filing-4711`. Refusing both would stop the recommended use of reports by ID for the whole outage.
  A report that arrives after its attempt's timeout is not recognized either. Without that end, the winner's step could never be completed by ID.
- **Test.** `ActivityIdConflictTest`. `resultCompletesNoOtherStepIfItsIdIsAConstant` shows the remainder.
- **Cost in availability.** While a lag window is open, an activity with a generated ID that the old site does not know cannot be completed by ID, unless the report names a run
  that started after the failover. Its attempts time out. Before, that ended after one start-to-close timeout, and spared later chains. `--unknown-workflow-timeout` bounds it.
  A business ID whose plain input differs between the branches, for example by a timestamp, is refused for one timeout of the lost attempt. Reports by token are not affected.
- **Why the checks missed it.** No simulated worker and no rule of `check` reported by activity ID.

## Counted IDs

An ID with one trailing number that follows a separator and does not exceed its event ID is now refused in a lag window, as an SDK's counter is. Such an ID names a position, and a position can
be another step on another branch. `resultCompletesNoOtherStepIfTheApplicationCountsItsSteps` failed for all four of its IDs without the change.
The first form needed no separator, and a tester (a model) noticed that it refused `upload-to-s3`. So `step3` is not covered.
This moves the boundary and does not remove it. The cost is that a business ID such as `invoice-2` waits for the old site too, unless it is the workflow ID's number or the report uses a token.

**No rule is exact.** In both executions the winner has dispatched `approval` for order B, the old site is down, and a report for `approval` arrives.
In the first, the old site dispatched nothing. In the second, it got a signal and dispatched `approval` for order A, whose system reports. Everything that differs is at the dead site or in the opaque result.
Accepting is wrong in the second. Refusing in the first stops every completion by ID for the whole outage, so those steps time out and run again, although the manual of 0.4.0 recommends such IDs.
