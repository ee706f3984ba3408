# X14 to X18, C7, C8 and C18: where restarts narrow the promises

- **Found by** a model's list of the manual's promises. X19 and C16 are in `x19-last-batch-of-only-replica.md`.

| Row | Outcome |
| --- | --- |
| C7 | `guarantees.md` now says, as `node-failures.md` does, that a majority of a partition's replicas is enough to start a catch-up |
| C8 | `deployment.md` refers to `node-failures.md` for later starts, and no longer promises that a majority is enough |
| C18 | `backup.md` now says that the catch-up withholds every namespace |
| X18 | No longer true with the default: a copy needs no `--restored` |

The others have no fix. Each waiting state has the same disks and messages as one in which resuming loses an acknowledged write.

| Row | The state that it cannot be told from |
| --- | --- |
| X14 | Two restarted replicas are copies from before the site shipped more entries, or before the namespace gained a site. Resuming would issue transition IDs twice. `../restarts.md` has the failed attempt |
| X15 | One restarted disk is a copy, and the missing node has the only other replica of a write |
| X16 | A lease is a promise about time. A site that is cut off, and whose clock has stopped, cannot learn that its successor has started. Without the assumption, no failover could complete while the old site is silent |
| X17 | Every disk that stored the write is gone |
| X18, detachment | All remaining disks are copies from before the detachment, so no node knows of it |
