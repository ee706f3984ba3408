# An unpause with `reset_heartbeat` discarded the heartbeats that followed it

- **Found by:** an independent tester (a model), as a lead
- **Cause:** The reset waited for the end of the running attempt, as that of `ResetActivity` does.
- **Fix:** From format version 3 a new field of the record removes the details at once. Older records fold as before.
- **Test:** `ActivityTest.unpauseThatResetsTheHeartbeatKeepsLaterHeartbeats`
