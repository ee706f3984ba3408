# The console refused a search with a filter and `ORDER BY`

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** A workflow ID, status or type together with a query that has `ORDER BY` got "malformed".
- **Cause:** The console put the whole query in parentheses.
- **Fix:** It appends the `ORDER BY` clause after the combined condition.
- **Test:** "combines a filter with a query that has an order" in `console.test.js`.
