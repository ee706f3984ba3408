# A query across divisions returned no rows

- **Found by:** an independent tester (a model), features
- **Symptom:** `TemporalNamespaceDivision IS NOT NULL` matched nothing.
- **Cause:** A query reads the index of one division, which only `=` selects.
- **Fix:** Such conditions get `INVALID_ARGUMENT`.
- **Test:** `VisibilityScenarioTest.conditionThatSpansDivisionsIsRefused`
- **Cost:** None.
