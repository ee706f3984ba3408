# ac-5: `rollback deliver-signal` reopened a terminated orphan

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** The termination of an orphan made its signal late. Its delivery reset the orphan, whose tasks were then dispatched, and whose history had the signal twice.
- **Cause.** The command reopened any closed run, and the termination had ended the suspension that refuses a reset.
- **Fix.** A terminated orphan counts as no run: a signal-with-start starts a new chain, and a plain signal is refused until a workflow with that ID has started.
- **Test.** `OrphanInputsScenarioTest.lateSignalDoesNotReopenATerminatedOrphan`.
- **Cost.** None.
