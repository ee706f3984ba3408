# Update-with-start was not limited as a start

- **Found by** two independent testers (models).
- **Symptom.** With a limit of 2 starts per second, 100 update-with-start calls started 100 runs in 2 s.
- **Cause.** Admission named only two methods as starts.
- **Fix.** Update-with-start and the start of a standalone activity count too, for the rate limit and under overload.
- **Test.** `AdmissionControllerTest.updateWithStartAndStandaloneActivitiesCountAsStarts`. Both finders' scripts passed.
- **A sibling.** An update with a deadline of up to 20 s passes admission twice. A refusal of the second pass was `RESOURCE_EXHAUSTED` although the update was stored,
  and is now `UNAVAILABLE` (`StartRateScenarioTest`).
- **Cost.** As with signal-with-start, a call counts also if its workflow is running, and so does each repetition of a waiting call.
