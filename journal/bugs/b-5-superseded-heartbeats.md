# Superseded heartbeat details stayed on disk

- **Found by** an independent tester (a model).
- **Symptom.** 10,000 heartbeats of 100 KB left 1.1 GiB in the store, for a history of 708 bytes.
- **Cause.** Each heartbeat is a transition, and transitions were purged only with their run.
- **Fix.** The head names each pending activity's last large heartbeat. The next heartbeat, or the activity's end, queues it. Once that transition has settled at all
  sites, `HeartbeatPurge` rewrites the row without the details. Such details no longer cause checkpoints, and the extent store frees the replaced plain row. It needs format version 3.
- **Rejected.** A limit would fail long activities that Temporal runs. Not waiting for a site behind the trimmed log would let a fork of that site win with a state that the others cannot fold.
- **Tests.** `HeartbeatStorageScenarioTest`, which failed before; `HeartbeatPurgeTest`, also with a rollback; `ExtentStoreTest.replacementFreesThePlainRow`.
- **Rerun.** The finder's script left 17 MiB in the store.
- **Cost.** A heartbeat of 256 bytes or more takes a queue row, a read and a rewrite at each site.
- **What remains.** The rest of each transition, about 200 bytes, stays. So do the details that were stored before the upgrade or folded by a rebuild, and all details while a site is unreachable.
- **Not attempted: deleting those transitions.** A fold requires each transition's parent, and a version history names only ranges. Folds, snapshots and branch repairs
  would all have to accept a gap inside a run, in a new format. `HeartbeatStorageScenarioTest.smallHeartbeatsAreFreed` is expected to fail.

## Why the remainder has no simple fix

A developer (a model) checked these options by reading. None was built.

| Option | Obstacle |
| --- | --- |
| Delete a settled transition | `BranchFold`, `BranchPageReader` and `TransitionApplier` treat a missing parent as lost data |
| Also rewrite its child's parent ID | Sites would store different parents under one ID, and a fold that is between two pages, or starts at a checkpoint, can have the deleted transition as its tip |
| Keep heartbeats in memory | An acknowledged heartbeat would be lost with its leader, against [multi-site durability](../../docs/multi-site-durability.md). Retries and updates would still grow |
| Limit the transitions of a run | It fails activities that heartbeat or retry for weeks |

At 200 bytes each, one heartbeat per second takes 17 MB per day on each replica.
