# Signals to an orphan vanished when it was replaced (branches-3)

**Found by:** An independent tester (a model), branches. Acknowledged signals stayed in the terminated orphan, reached no
worker and were in no report.

**Cause:** The orphan's tail extends its own tree without a fork, so its inputs never became pending.

**Fix:** After the termination, `OrphanRecovery` records each signal of the chain as late, or passes it to an open run, and
records each cancellation, update and override as dropped. The transition that starts the replacement delivers the late
signals in their order, up to 4 MiB; further ones stay late. The parent's own signals are left to its winning branch
(branches-1). The command stays in the parent's outbox until the last record is confirmed.

**Failed attempt:** Recovering the inputs of every orphan made late signals of those that a completed orphan had processed, and
retained its tombstone (`DeletedOrphanStepsTest`). A chain that had closed now keeps them unless it is replaced.

**Test:** `OrphanInputsScenarioTest`.

**Cost:** The termination of an orphan scans the input index of its workflow ID, and the start of a child on a used ID its
late signals. Signals that a purged run of the orphan had received are not recovered.
