# A batch counts a workflow twice in two lag windows

- **Found by:** reading the code. The simulator then gave 4 operations for 3 workflows, in two ways. The signal arrived once.
- **Cause:** The two passes must agree on which starts are stranded, and that changed between them.
  - A second failover stranded the start of a workflow that the first pass had already selected.
  - A window began at the first later activation that the site knew. A stranded activation arrived afterwards, and moved that point back.
- **Fix:** The progress lists segments of the first pass, each with the version that read it. Both passes compare a start with that version's activation,
  which is confirmed before the segment's first page.
- **Not built:** Confirming every partition before the first page. No later failover could strand a selected start, but one lagging partition would delay every batch.
- **Test:** `BatchLagWindowsTest`. It was not run on real processes, where replication can be held only for a whole site.
