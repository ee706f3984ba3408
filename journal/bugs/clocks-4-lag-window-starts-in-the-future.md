# The reported lag window started after writes that rolled back (clocks-4)

- **Found by** an independent tester (a model), on real processes with a shifted wall clock.
- **Symptom.** The active site's clock is 10 minutes ahead for 4 s. After a later forced failover, the window starts 586 s after the last write that rolled back.
- **Cause.** A log's "complete through" time was the maximum of all entries and heartbeats, and the origin never gave an entry an earlier time than that.
- **Fix.** The origin's newest statement counts: each entry, and each heartbeat for the log's present end, replaces the time. Other sites' reports can only raise it, and not beyond the
  local clock. Otherwise two standbys would keep handing the wrong time to each other.
- **Options.** Capping every time with the receiver's clock also covers a clock that is never corrected, but a standby whose clock is behind would then report a false lag.
- **Test.** `ClockStepTest.lagWindowStartsBeforeTheLostWriteOnceTheClockIsCorrected`.
- **What remains.** The start is on the old site's clock. If that was still wrong when replication stopped, so is the start. The window's watermarks are exact regardless.
- **Cost.** A delayed heartbeat can make a window start earlier than necessary.
- **Why the simulator missed it.** `LagWindowInvariant` checks the watermarks, not the times.
