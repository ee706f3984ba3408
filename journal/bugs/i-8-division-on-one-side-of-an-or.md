# A list with a division on one side of an `OR` omitted runs

- **Found by** an independent tester (a model), clients.
- **Symptom.** `TemporalNamespaceDivision = 'archive' OR TemporalNamespaceDivision IS NULL` returned only the archived run.
- **Cause.** Any comparison selected the division for the whole query.
- **Fix.** Such a query gets `INVALID_ARGUMENT`. The server's own divisions are exempt, because it puts them before a user's condition on standalone activities.
- **Test.** `VisibilityScenarioTest.conditionThatSpansDivisionsIsRefused`.
- **Cost.** None.
