# A salvaged failure undid an acknowledged change of an activity (control-7)

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** The failure of an activity's last attempt is stranded. At the new site an operator raises the maximum attempts, or resets the activity. When the tail arrives,
  the activity fails with `MAXIMUM_ATTEMPTS_REACHED`, and no report lists the change.
- **Cause.** The salvage copied the losing branch's decision not to retry, which was made under the old options.
- **Fix.** The fold keeps the transition of an operator's last change. If the losing branch lacks it, the lost failure counts as the report of the running attempt, and the
  winner's options decide. A lost timeout is ignored, because the winner's own timers apply. So is a failure if no attempt is running.
- **Options.** Ignoring the failure always is simpler, but the dead attempt would then run until its timeout. The activity's dispatch barrier also follows unrelated control operations,
  so it would prevent salvages that are right.
- **Test.** `ChangedActivitySalvageTest`.
- **Cost.** One more field in the state of a changed activity. A change that an earlier release applied is not known.
- **Why the simulator missed it.** Its activities retry without a maximum, so no change can revive one.
