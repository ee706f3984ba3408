# A standby answered the wait for an accepted update with `NOT_FOUND`

- **Found by** an independent tester (a model), clients.
- **Symptom.** During the 5 s of a forced failover under lag, the wait for an accepted update failed for good, and the update was then applied.
- **Cause.** No site is active then, so the call was not relayed, and the lagging replica answered.
- **Fix.** Only a partition that has been writable throughout the call answers `NOT_FOUND`. Any other answers `UNAVAILABLE`, and the router repeats the call.
- **Test.** `UpdateWaitInFailoverTest`.
- **Cost.** With relaying turned off, a standby answers `UNAVAILABLE` for an update that does not exist.
