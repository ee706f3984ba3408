# An update of a schedule reverted an edit that an isolated site's description lacked

- **Found by:** an independent tester (a model). It is what remained of [s-2](s-2-other-client-removes-fallback-token.md)
- **Symptom:** With `forward-writes`, a site without a lease described a schedule from its replica. The SDK wrote that back through another node, or through a
  connection that had read the schedule again, and undid an acknowledged pause.
- **Cause:** [The fix of m-2](m-2-last-site-describes-no-schedule.md). An SDK's update has no conflict token, so it equals a deliberate edit. The isolated
  site cannot tell other nodes of its description, and cannot tell whether it is the last site. No rule at the update can therefore be exact.
- **Fix:** That fix is undone for `DescribeSchedule`, together with the tokens that nodes added to updates. A lost edit is worse than a refused read.
- **Test:** `ForwardedReadCasesTest.isolatedSiteDescribesNoOutdatedSchedule`. It replaces `FallbackTokensTest` and two cases that wrote such a description back.
  `lastSiteDescribesAScheduleAndABatch` now reads the schedule without relaying.
- **Cost:** With `forward-writes`, the description gets `UNAVAILABLE` while no active site is reachable. The last site still lists schedules and their matching
  times, and describes one for a call with `xdc-redirection: false`.
