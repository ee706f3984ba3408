# `keepsAcknowledgedPages` failed on seed 1232: the check was wrong

- **Found by** a model that ran more seeds than CI does.
- **Symptom.** Three seconds after the load had stopped, one follower had applied 1,760 of 1,825 writes.
- **Cause.** The check assumed that the last commit directly follows the end of the load. A slow disk had been repaired, but five syncs that had begun before still took 2.3 s. They caused an election, and the
  last commit came 1.7 s into the 3 s. The follower had the whole log, and applied it 2 s later, which is the deferral that `EntryApplier` has by design. No write was lost.
- **Change.** `ReplicaCluster.verifyConvergence` counts the same 3 s from the half second of the last commit. The comparison is unchanged, and so is every execution without such a late commit.
- **Wrong guess.** A replication stream that waits for a timeout. The follower's responses showed a complete log.
