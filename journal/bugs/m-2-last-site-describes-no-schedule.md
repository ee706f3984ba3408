# With `forward-writes`, the last site could not describe a schedule

- **Found by** an independent tester (a model), in the review of the fix of i-1.
- **Symptom.** With two sites down, the description of a schedule or batch got `UNAVAILABLE`.
- **Cause.** It is relayed to the active site, because an SDK's update writes back what it has read.
- **Fix.** A node without a lease reads its replica, also for a standalone activity. It answers `UNAVAILABLE` for what the replica lacks. An isolated
  site cannot tell that it is not the last, so the node adds that description's conflict token to the next update (`FallbackTokens`).
- **Rejected on paper.** Refusing updates without a lease: the refusal could follow an attempt that was stored.
- **Test.** `ForwardedReadCasesTest.lastSiteDescribesAScheduleAndABatch` and `descriptionOfAnIsolatedSiteIsWrittenBackOnlyIfItIsCurrent`.
- **Cost.** An update that reaches another node than its description, through an HTTP/2 proxy, can write an isolated site's outdated description back.
- **Later:** The replica's description of a schedule, and its token, [were removed](outdated-schedule-written-back.md).
