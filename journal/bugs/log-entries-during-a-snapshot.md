# operator-1: a restore of two sites revived completed workflows

- **Found by** an independent tester (a model), operator's tools.
- **Symptom.** The site with the older backup listed up to 362 of 2,000 reclaimed workflows as running, and ran their steps again after a failover.
- **Cause.** It stored log entries from the other restored site while it applied the surviving site's snapshot. A start that arrived after the page of its key had removed the reclaimed workflows stayed,
  and the snapshot's watermarks then skipped the rest of its history.
- **Fix.** `LogReceiver` stores no entry that a snapshot in application includes. Its segments wait, and continue after the snapshot.
- **Options.** Holding all of the namespace's logs is simpler. A standby that applies the snapshot of a long stranded tail would then confirm nothing meanwhile, so only logs below the snapshot's end are held.
- **Not changed.** A site that begins to apply a snapshot while it sends one can send a transition without its parent. By the code, the receiver then discards that snapshot.
- **Test.** `TwoRestoredSitesTest`. Its first five forms passed without the fix: a hold of the bulk traffic also stopped the global log, pacing let few entries in, and their keys lay in the last page.
- **Why the simulator missed it.** Its random runs restore or revert one site at a time.
- **Cost.** None outside the application of a snapshot.
