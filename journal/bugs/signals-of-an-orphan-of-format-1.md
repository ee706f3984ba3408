# The signals of an orphan of format version 1 are in no report (open)

**Found by:** The simulator's `OrphanSignalInvariant`, in an existing test.

**Cause:** A chain that began under release 0.1.0 gets no mode command. `AncestorGate` terminates it at its next task, and only a
command starts `OrphanRecovery`, because the command in the parent's outbox is what repeats an interrupted recovery. Not tried.

**Test:** `UpgradeScheduleOrphanTest.signalOfATerminatedOrphanIsLate` is expected to fail.
