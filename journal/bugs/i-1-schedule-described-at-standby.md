# An update of a schedule through a standby reverted a pause

- **Found by:** an independent tester (a model), clients
- **Cause:** With `forward-writes`, the pause went to the active site, and the description came from the lagging standby. SDKs write that description back.
- **Fix:** The active site describes schedules and batch operations, and lists matching times, if the namespace forwards writes.
- **Test:** `ForwardedReadCasesTest.descriptionOfAScheduleShowsAnAcknowledgedPause`
- **Cost:** A round trip between sites, and no description while no site is active.
