# Limits and reports of reconciliation

| Problem | Decision | Rejected |
| --- | --- | --- |
| Salvage by input skipped a result once the winner had used 4,096 later ones | The reconciler reads the winner's transitions once, and removes the results that it has used. The rest are then known to be unused | An index row for each use: stored data has none, and the history already is that index. An unbounded list in the state |
| The signals of several lost runs exceeded the winner's history limit, which terminated it | Re-injected events raise the limits of their run, and of its resets | Holding signals until the run continues as new, which it may never do |
| A worker's repeat of a stranded result got `NOT_FOUND`, and the result was salvaged later | It is acknowledged while the winner can still salvage it | Acknowledging whatever any branch has. That was built first, and `check --scenario failover` found 8 results that were acknowledged after the winner had another outcome |
| A stranded signal reopened a completed run silently | The report flags it, an alert fires, and `--keep-runs-closed` makes the signal late | Changing the default, which would stop delivering those signals |
| The reports read only the namespace `default` | Without `-n` they merge all readable namespaces, and each entry names its own | One JSON object per namespace, which would break scripts |
| A step read as `EXPIRED` after its branch had won again | The tracker omits a step with one execution on the winner. Absence means expiry only after a purge | |
