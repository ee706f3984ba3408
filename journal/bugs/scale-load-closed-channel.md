# scale-load gave up on a signal whose connection closed

- **Found by** the model that made [the full-size run](../full-size-run-0.5.0.md), at the kill of the active site.
- **How it showed.** One generator reported 24 failures with `UNKNOWN: channel closed`. Their workflows lacked a signal and could not complete. The generator waited for one of them at its next change of rate, and sent no further load.
- **Cause.** gRPC reports a write to a connection that has just closed as `UNKNOWN`, with a `ClosedChannelException`. The generator retried only `UNAVAILABLE` and a standby's refusal.
- **Fix.** `ActiveSiteRouter` retries that status with that cause. An `UNKNOWN` from a server has no cause, and still fails the run. It costs nothing, and has not run on many machines.
- **Test.** `ActiveSiteRouterTest.closedConnectionIsRetryable`, which failed before the fix.
- **Why it was missed.** The write must race with the close. It hit one of nine generators, and none in the rehearsal. The simulator and `check` do not use this client.
