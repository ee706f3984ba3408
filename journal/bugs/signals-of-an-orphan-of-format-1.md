# The signals of an orphan of format version 1 were in no report

**Found by:** The simulator's `OrphanSignalInvariant`, in an existing test.

**Cause:** A chain that began under release 0.1.0 gets no mode command. `AncestorGate` terminates it at its next task, or its parent sends a plain
termination. Only a command started `OrphanRecovery`, because the command in the parent's outbox is what repeats an interrupted recovery.

**Fix:** The delivery of a plain termination with the orphan's identity starts the recovery too. An orphan that terminates itself sends itself
such a message, which format version 1 can store.

**Test:** `UpgradeScheduleOrphanTest.signalOfATerminatedOrphanIsLate`, and `OrphanSignalInvariant`, which no longer skips an orphan without a command.

**Cost:** None. A partition that a node of 0.1.0 leads still takes nothing back.
