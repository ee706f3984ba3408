# A clock offset ended the protections of a lag window (clocks-1)

- **Found by** an independent tester (a model), on real processes with a shifted wall clock.
- **Symptom.** The new active site is 180 s ahead of the global leader. Seconds after the failover, a losing branch's report by activity ID completes another step, and a
  report of a stranded attempt gets `NOT_FOUND`.
- **Cause.** `hasFailedOverWithin` compared the local wall clock with the failover's end time, which is from the global leader's clock. `ActivityIdConflicts` compared it
  with a deadline from the old site's clock.
- **Fix.** By default, two of the protections no longer end by time. The others, including `--unknown-workflow-timeout`, use `NamespaceDirectory.getMinFailoverAge`:
  the monotonic time since this process learned of the failover.
- **Options.** The time of the partition's own activation survives restarts, but the next leader would again compare two clocks.
- **Test.** `ActivityIdConflictTest.resultIsRefusedAlthoughTheWallClockIsAhead`.
- **Cost.** A node that restarts counts from its start, so its partitions refuse for one more period.
- **Why the simulator missed it.** It shifts clocks, but had no reports by activity ID, and no invariant for a worker's `NOT_FOUND`.
