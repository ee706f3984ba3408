# A namespace whose sites were all lost blocked their retirement

- **Found by** a model's review of the restore. Shown in the simulator.
- **Symptom.** After a restore of east alone, a namespace of central and west is active at central. `retire-site central` says to fail it over first, which no site can accept. East's namespaces wait for central.
- **Cause.** The retirement is one change of all namespaces, and refused as a whole.
- **Fix.** A namespace that is active at the site, and has no other site with a lease, keeps the site, as a namespace of one site always has. A repeated retirement removes it once the namespace has moved.
- **Options.** Deleting such a namespace would give up rows that a backup of its sites can still restore.
- **Test.** `RetirementAfterRestoreTest`, in both orders, up to the return of both sites. Its first form was wrong: it required west's retirement before any attempt for central, while the
  global group cannot be founded, and so failed for that reason. It now makes the first attempt for both sites, as the manual does, and also checks the writes.
- **Why the simulator missed it.** Its random runs restore no deployment.
- **Cost.** None.
