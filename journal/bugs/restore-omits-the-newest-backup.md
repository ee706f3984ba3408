# A restore of all sites ignored the backup that `backup compare` had selected

- **Found by** an independent tester (a model), operator's tools.
- **Symptom.** After the runbook as written, a namespace was writable with none of its 20 workflows.
- **Cause.** The rows of a site that the namespace has left count only beside a backup of a current site. `compare` saw such a backup, but told the operator to restore only the newest.
- **Fix.** `compare` also names the backups that the restore needs in order to make the same choice, and the runbook includes them.
- **Options.** Taking a former site's rows unconditionally is simpler. But a backup that is restored for one namespace could then revive another's workflows from months ago, and repeat their steps.
- **Test.** `NamespaceEpochsTest`.
- **Why the simulator missed it.** No test restored only the backups that `compare` names.
- **Cost.** One more backup to restore in this case.
