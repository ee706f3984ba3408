# A failover archived a run again that `archive remove` had erased

- **Found by** an independent tester (a model), from the code. Shown in the simulator.
- **Symptom.** Retention deleted a run at east, and an operator erased it. West became active without that deletion, and uploaded the run again.
- **Cause.** A deletion by retention is not confirmed. West had read the run's batch only after the erasure, so its row had no mark, and `ArchiveMarks` ignored `removedRunIds`.
- **Fix.** The announcement of a removal marks the rows of its runs. A leader reads all batches before it uploads, and `ArchiveVerifier` already treats a run that its intact batch lacks as removed.
- **Limit.** A partition that has never marked a row skips index blocks without a later close time, so it misses an announcement in a block that has only announcements and older runs.
- **Test.** `ErasedRunFailoverTest` failed before.
- **Cost.** An announcement has only run IDs, so each site scans the keys of the partition's closed runs once per removal. **Why the simulator missed it.** The faults of its seeds include no removal.
