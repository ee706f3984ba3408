# The simulator's check of the archive read a stale standby

- **Found by** the simulator: seed 4102201 at 208af0e3 failed with "Archive: another history for the run".
- **Cause.** The check was wrong, and no run was lost. It read at east, which a stalled failover had detached, and which had its lease back for only 2 s. East lacked the run's close and deletion, and answered from its own copy, as a standby may.
  On that commit, east returned the first 25 of 38 events. Central and west returned all 38 from the archive.
- **Wrong guess.** The last fault of the archive was `TRUNCATED_BATCHES`, which suggested a deletion after a damaged upload.
- **Fix.** `ArchiveFaults.finish` waits until every site has every transition, and checks the runs that are deleted at that time. The comparison is unchanged. It is stricter, because a standby's stale but complete copy can no longer stand in for the archive. With this change alone, the seed passes at 208af0e3.
- **Tests.** `ArchiveFaultsTest.staleCopyAtAStandbyIsNotTakenForTheArchivedRun` failed before, with the same message. `expiredRunThatTheArchiveLacksFailsTheCheck` shows that the check still finds a loss.
- **Cost.** None in the server.
