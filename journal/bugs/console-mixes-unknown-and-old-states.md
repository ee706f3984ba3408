# The console showed one site as unknown beside another's old state

- **Found by** `ConsoleIT`, once in three runs of CI: "shows no site as active while its own node is paused".
- **Cause, from the code:** each site's monitor probes the console's node itself. One noticed its silence a refresh before another, which still showed its site as failed.
- **Fix:** the page shows all sites as unknown as soon as one monitor has noticed.
- **Test:** that case, unchanged. It depends on timing, and the failure was not forced.
- **Cost:** none.
