# A disk that was corrupt at each start never halted its node

- **Found by** a model that checked the tables of `docs/node-failures.md` on real processes.
- **Symptom.** The table files were corrupted before each of four starts within a minute. The node logged a warning and repaired itself each time, and did not halt at the fourth.
- **Cause.** `ServerSupervisor` counted only the repairs that restart the node inside its process, and kept the count in memory.
- **Fix.** A start that sets aside the store or a part of the log counts too. The times are in a file of the data directory (`CorruptionHistory`), so a new disk has none.
  That file is on the failing disk, so a process that cannot use it counts in memory, as before.
- **Tests.** `StoreRepairIT.nodeHaltsAtTheFourthStartThatFindsCorruptData` failed before. `CorruptionHistoryTest` covers the window and a damaged file.
- **Cost.** The `corrupt-file` fault of `anabranch check` deletes that file first, because a long run would otherwise meet the halt.
