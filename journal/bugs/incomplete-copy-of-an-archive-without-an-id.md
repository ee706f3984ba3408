# An incomplete copy of an archive of 0.4.0 answered NOT_FOUND

- **Found by** a tester (a model), from the code. Shown in the simulator.
- **Symptom.** An operator copied an archive without its last batches, and set the new URL. The command succeeded. The runs of those batches were not found, and their numbers were free again.
- **Cause.** Such an archive has no ID, so its URL identifies it, and the known count of batches starts at 0 for the copy.
- **Fix.** If neither archive has an ID, `ArchiveMoves` requires the last known batch of each partition at the new URL. `--archive ''` first selects another old archive.
- **Rejected.** Giving the old archive an ID: its marks and positions are keyed by the URL, so they would need a migration.
- **Limit.** A batch that is uploaded to the old URL while the command runs is not checked, nor is a partition without a leader at any site, nor a move before the deployment has format version 5.
- **Test.** `ArchiveLossTest.archiveWithoutAnIdMovesOnlyWithItsLastBatch` failed before.
- **Why the simulator missed it.** Its random runs never change the URL. **Cost.** One call per partition and site, and one to the store, for such a move.

The same tester read that a restore of all sites archives a run again that `archive remove` has erased. That is so, and is not changed: the restore also brings the run back on the nodes, so its deletion must be
repeated anyway. A run that is open in the backup closes anew, and retention would otherwise delete it without a copy. The manual now says to repeat the removals.
