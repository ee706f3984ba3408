# A list with a division on one side of an `OR` omitted runs

- **Found by** an independent tester (a model), clients.
- **Symptom.** `TemporalNamespaceDivision = 'archive' OR TemporalNamespaceDivision IS NULL` returned only the archived run.
- **Cause.** Any comparison selected the division for the whole query.
- **Fix.** Such a query gets `INVALID_ARGUMENT`. The server now puts a user's condition on standalone activities in parentheses.
- **Failed attempt.** The first fix exempted the server's own divisions instead, and an independent tester (a model) repeated the omission with one of them.
- **Test.** `VisibilityScenarioTest.conditionThatSpansDivisionsIsRefused`.
- **Cost.** None.
