# `--archive` accepted an unfinished copy that lacked its marker

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** The URL was set while the copy had some batches, but no `anabranch-archive`. An archived run read `NOT_FOUND`. The site reused a batch number, and the rest of the copy overwrote that batch, so a run was lost.
- **Cause.** `Archives.createArchive` gave such a location a new ID. A new ID has no known count of batches, and skips the check of `ArchiveMoves`.
- **Fix.** A location that has objects of the namespace and no marker is refused. Temporary files do not count.
- **Wrong guess.** That an archive of 0.4.0 has no marker. It has one without an ID, written before any batch, so it is still adopted.
- **Limit.** A copy that has not begun looks like an empty location, and becomes a new archive.
- **Test.** `ArchiveMoveTest.copyWithoutItsMarkerIsRefused`, with and without an ID, failed before.
- **Cost.** An operator must write a lost marker again, as the manual describes. **Why the simulator missed it.** Its random runs never change the URL.
