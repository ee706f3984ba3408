# A disk that is corrupt at each start never halts its node (open)

- **Found by** a model that checked the tables of `docs/node-failures.md` on real processes.
- **Symptom.** The table files were corrupted before each of four starts within a minute. The node logged a warning and repaired itself each time, and did not halt at the fourth.
- **Cause.** `ServerSupervisor` counts only the repairs that restart the node inside its process, and keeps the count in memory.
- **Not tried.** A count in a file would be on the failing disk. It is a known issue. There is no test.
