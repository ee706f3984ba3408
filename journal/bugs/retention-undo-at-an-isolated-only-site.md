# clocks-9: the acknowledged undo of a shorter retention did not protect a namespace of one site

- **Found by** an independent tester (a model), clocks.
- **Symptom.** The command exited with 0 at another site, and the isolated site deleted the run anyway.
- **Cause.** `SettingsEnforcer` waited only for replicated namespaces, whose site stops without a lease. A namespace of one site needs none.
- **Fix.** For such a namespace the answer waits for a barrier at every partition, and otherwise says that the site can still delete.
- **Test.** `ShorterRetentionTest.correctionFailsUntilTheOnlySiteOfTheNamespaceHasIt`.
- **Why the simulator missed it.** Its random runs change no settings, and replicate every namespace.
- **Cost.** A change of the retention fails while a partition of that site has no leader, although the setting is saved.

## The archive's URL had the same fault

A tester (a model) set `--archive` while the namespace's only site was isolated. The command exited with 0, and retention deleted 10 of 10 runs without a copy. `SettingsEnforcer` applied the barrier only for
the retention, and now does for the URL too. `ArchiveCasesTest.urlIsNotAcknowledgedUntilTheOnlySiteOfTheNamespaceHasIt` failed before. The simulator sets its archive before any fault.

Another tester showed that a pending `--sites` change hid the case for both settings. The record then said that the namespace needs a lease, so the end of the lease counted as enforcement, but the isolated site had
the earlier record. The barrier is now required until the join has ended. The same test covers it, and that case failed before.
