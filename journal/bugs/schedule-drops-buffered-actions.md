# control-1: a schedule dropped actions that its overlap policy had buffered

- **Found by** an independent tester (a model), control operations.
- **Symptom.** With `BufferAll`, `BufferOne` or `CancelOther` and a workflow that outlasted the catch-up window, the buffered actions counted as missed. `CancelOther` cancelled the workflow and started no replacement.
- **Cause.** [An earlier fix](schedule-starts-time-beyond-catch-up-window.md) checked the window again when an action starts, to cover the wait for a standby. It thereby also covered the wait that the policy requires.
- **Fix.** The second check omits an action with such a policy that an earlier step has left in the buffer.
- **Options.** Counting the window from the close of the previous workflow loses that time when a start is refused or a step is repeated. A flag in the stored action would have missed the actions that 0.4.0 has buffered.
- **Test.** `ScheduledOutcomeTest.actionThatItsPolicyHasBufferedStartsAfterTheCatchUpWindow`.
- **Why the simulator missed it.** Its schedules have the default window of a year, and no invariant counts actions.
- **Cost.** None.
