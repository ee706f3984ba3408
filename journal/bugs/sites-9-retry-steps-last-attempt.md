# sites-9: `retry-steps` skips attempts that cannot be retried

- **Found by:** an independent tester (a model), sites.
- **Showed as:** "Would retry 2 steps", then "Retried 0 steps", and both waited six hours for their timeout.
- **Cause:** the command acted only if the retry policy allowed a further attempt. The dry run did not check that.
- **Fix:** it times each attempt out, as its deadline would. An activity without a further attempt closes, and its workflow gets a task.
- **Test:** `StalledStepsTest.stepWithoutAFurtherAttemptTimesOutAtOnce`.
- **Cost:** none.
