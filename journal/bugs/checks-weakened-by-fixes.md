# Checks that became weaker with the fixes of 0.3.0 (open)

- **Found by** independent reviewers (models), from the diffs.

| Check | Change | To restore it |
| --- | --- | --- |
| `SiteAdditionScenarioTest`, for one site of one node | The site waits for the added one after its restart, so the probe for errors starts later | Not possible without reopening [j-4](j-4-copy-from-before-added-sites.md) |
| `ReturningNodeTest.nodesOfASecondFoundingHaltWhenTheyReachTheSite` | It clears the site's records of leaders and entries, because it founds the site twice on purpose. Before, it passed only while no terms collided | Not possible while a second founding is; `isolatedEmptyFoundersFoundNoSecondSite` is expected to fail |
| 15 scenario classes about orphans and unconfirmed messages, and the simulator seeds divisible by 3 | They run with `reconciliation.confirm-messages: false`, because the default no longer has their precondition. `UnconfirmedMessageScenarioTest` and the other seeds cover the default | Not needed while earlier releases and namespaces of two sites reach that code |
| `SingleEffectInvariant`, `OrphanSignalInvariant` | The first allows a parent's signal once more at another child that some branch addressed. The second accepts an orphan's termination without a command | Not needed while an orphan of 0.1.0 gets no command |
| `UpdateOrderInvariant` | It exempts any task whose worker sent a closing command, and no longer checks the flush of a buffer | Fix the order at a refused close |
| `StateFoldInvariant` | It accepts an intermediate state that lacks only purged details or arguments. Only its author has reviewed that | Have it reviewed |
| `SnapshotSourceLoss` | It takes a tree of which no node has a row for reclaimed | Record each reclamation in the ledger |
| `RetentionCasesTest` | One case pauses a site that it had killed, because the global group now waits for a killed one | Add the kill, and assert that wait |
| `RollbackReportInvariant`, and the count of purged heartbeats | The first joins the consecutive records of one switch. The second also counts rejected updates | Compare the parts' tips, and count the two apart |

## Restored for the default of restarted disks

| Check | Now |
| --- | --- |
| `TrustedDiskTest` | `UntrustedDiskTest` and `OldDiskTest` have its faults with the default. The group resumes, or waits for the named node and then has every write |
| Three cases of `OldCopyCasesTest`, and those of `SiteChangeTest` and `SiteRebuildScenarioTest` | They run with the default again, unchanged |
| Two cases each of `OldCopyCasesTest` and `CatchUpTest`, and that of `LastSiteTest` | Each has a variant with the default |
| `OldCopyCasesTest.siteOnCopiesStillShowsAStrandedTail` | It restarts at once again |
| `PartialOutage` | With the default it also cuts the power of one site, of which a node stays down, and expects a failover |
| `PeerObservationsTest`, `RecoveredIncarnationsTest` | The bounds of 800 ms and 2 s stay removed. They were no proof, and the setting requires `--restored` for every copy |

## Restored for histories and heartbeats

| Check | Now |
| --- | --- |
| `TransitionLedger` | The winning state must be the same without all removed heartbeat details, and so must each state that a later failover version continues |
| The random simulator | Its heartbeat details are large enough for `HeartbeatPurge`, and `RandomSimulationTest` requires a purge. `HeartbeatPurgeTest` has three nodes per site, changes of leader, and restores |
| `StableHistoryInvariant` | Unstored events are exempt only on pages that continue a worker's task, and eviction IDs only after a worker has received them |
| `Recorder` | An event that a server marks as unstored fails the check, except while `upgrade` still runs an earlier release |

## Restored for orphans and late signals

| Check | Now |
| --- | --- |
| `SignalDeliveryInvariant`, `SingleEffectInvariant` | `OrphanSignalInvariant` verifies each receipt with `orphan_start_id`: it names the signal's last recipient, which is closed, and whose termination as an orphan was commanded |
| `FoldPropertyTest` | The only second receipt of a signal is the delivery of a late one |
