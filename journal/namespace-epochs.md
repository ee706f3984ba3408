# A restore takes one backup per namespace

**Problem.** Restored sites merged their backups through ordinary replication. A newer backup can have reclaimed workflows that are open in an older one, and it can arrive while workers run.
The directory guarded that with the times of the last 16 restores of each site. The guard missed four cases and refused safe backups; see `bugs/newer-backup-after-a-restore.md`.

**Decision.** A namespace has an epoch, and each partition stores the epoch of its rows. Rows of another epoch are blocked like those of a restarted partition, which reports that to the directory.
The namespace then treats the site as retired, until an operator drops the rows.

| Option | Outcome |
| --- | --- |
| The epoch is stored with the rows | Chosen. One check covers backups, disk copies and the rows of former sites |
| A site reports its backup's epochs when it registers | Misses disk copies and former sites |
| A new namespace ID per epoch | The ID is in every key, so an import would rewrite all rows |
| An excluded site leaves and joins by a site change | Changes run one at a time, and the namespace would forget its sites |
| Rank backups by their time | A later backup of a lagging standby wins. The logs' positions decide instead; a binary search finds their chunks, also in backups of earlier releases |
| Delete the rows in the running session | Every service caches some of them. The session stores a marker and closes, and the next one deletes before it loads anything |

The directory cannot tell when the last site with a namespace's data is lost, because it does not know whether a catch-up has ended. An activation does: it sees that every site recovers from the loss of its disks,
and asks for a new epoch first. If only some sites of the deployment are lost, that epoch begins with the rows of all sites of the namespace. No worker has run in between, so they cannot contradict each other.

**Measured.** Nine processes on four cores, with backups of 4, 8 and 12 MB: all sites were ready 25 s after their start, and each had the 40 workflows of the newest backup within 15 s of `drop-rows`. One run.

**Cost.** History that only an older backup has is not restored. Each excluded site copies the namespace from another site, although it has most of it.
