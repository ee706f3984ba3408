# R8: the console hid errors and changed users' text

- **Found by** an independent tester (a model), console.
- **Symptom.** A page that was opened while its node was paused said "Loading…" for ever. A failed "Load more" showed its error out of sight. The ID `two  spaces` lost a space, and so did a `json/plain` payload that is not JSON.
- **Cause.** Neither the first request of a navigation nor a page that does not refresh was retried. The only error element is at the top. HTML collapses whitespace, and `indentJson` removes it outside of strings.
- **Fix.** A failed load is retried every 2 s. The pager shows its own error. Pages use `white-space: pre-wrap`, and only valid JSON is indented.
- **Tests.** `console.test.js`, run by `ConsoleIT`: "loads a page after its first requests have failed", "shows the failure of a further page…" and "keeps the whitespace…".
