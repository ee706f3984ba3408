# Checks that became weaker with the fixes of 0.3.0 (open)

- **Found by** independent reviewers (models), from the diffs.

| Check | Change | To restore it |
| --- | --- | --- |
| `SiteAdditionScenarioTest`, for one site of one node | The site waits for the added one after its restart, so the probe for errors starts later | Not possible without reopening [j-4](j-4-copy-from-before-added-sites.md) |
| `ReturningNodeTest.nodesOfASecondFoundingHaltWhenTheyReachTheSite` | It clears the site's records of leaders and entries, because it founds the site twice on purpose. Before, it passed only while no terms collided | Not possible while a second founding is; `isolatedEmptyFoundersFoundNoSecondSite` is expected to fail |
| 15 scenario classes about orphans and unconfirmed messages, and the simulator seeds divisible by 3 | They run with `reconciliation.confirm-messages: false`, because the default no longer has their precondition. `UnconfirmedMessageScenarioTest` and the other seeds cover the default | Not needed while earlier releases and namespaces of two sites reach that code |

## Restored after an independent review

A model that had written none of the changes compared each changed check with its earlier form.

| Check | Was weaker because | Now |
| --- | --- | --- |
| `SingleEffectInvariant` | A parent's signal could reach a second child although the first was no orphan | The first child must be an orphan, and a branch must have addressed the second |
| `OrphanSignalInvariant` | Any termination with the orphan's identity counted | A branch must have commanded it, except for a chain of format version 1, which gets no command |
| `UpdateOrderInvariant` | It no longer checked the flush of a buffer | It has that check again, beside the narrower exemption for a refused close |
| `RollbackReportInvariant` | It joined any consecutive records of one switch | It joins a record only to one of at least 128 KiB |
| `SnapshotSourceLoss` | It took a tree of which no node had a row for reclaimed | A garbage-collection watermark must also cover the tree's tip |
| `RetentionCasesTest` | One case paused a site that it had killed | It has both faults, and asserts the global group's wait after the kill |
| `RandomSimulationTest` | Rejected updates counted as purged heartbeats | It requires both kinds |

## Reviewed and kept

| Check | Reason |
| --- | --- |
| `StateFoldInvariant` | The old check was wrong: no site can fold details that were purged. An accepted activity or update must equal the fold of the purged rows, and the winning tip is never exempt. |
| `PartialOutage` | It expects a failover after one failure. A sync that outlasted its fault was a second one, whose wait `AwaitedNodeTest` asserts. |
| `LongPollDurationTest` | It asserts the shorter wait as exactly as the longer one |
| `ForwardedReadCasesTest` | It follows page tokens as the SDKs do, and asserts the same result |
| `RolledBackCloseTest`, `ShownTailTest` | Each replaces an expected failure with the wait that fixes it, and then asserts the complete history |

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
