# A skipped purge waited for the next leader

- **Found by** an independent tester (a model), by reading. Reproduced in the simulator.
- **Symptom.** A run was deleted while a site was down, and a failover followed. Its history stayed on disk after the site had returned.
- **Cause.** A purge that depends on a site's return or on an operator is skipped, and the sweep's cursor never moved back. The same held for a row whose processing failed.
- **Fix.** `RowSweep` returns to the first such row after ten minutes.
- **Test.** `SkippedPurgeTest`, which failed before.
