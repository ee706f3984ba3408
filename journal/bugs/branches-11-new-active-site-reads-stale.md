# branches-11: a new active site denies confirmed history

- **Found by:** an independent tester (a model), branches.
- **Showed as:** for up to 2.5 s after a forced failover, the target answered `NOT_FOUND` for a confirmed start.
- **Cause:** a partition served reads from its own rows while its activation was still fetching from the second site.
- **Fix:** reads wait for the activation, like writes. The command also waits, for up to 1 s, until the target's partitions know of the failover.
- **Test:** `DirectoryCommandTest.newActiveSiteServesNoReadBeforeItHasTheConfirmedHistory`.
- **Cost:** a site whose activation waits for another site serves no reads either.
