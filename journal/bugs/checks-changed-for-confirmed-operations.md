# Review of the checks that changed for confirmed operations

[Confirmed control operations](../../docs/control-operations.md) removed the precondition of many tests. About 250 test methods were deleted or renamed
after 35d1c5df, and several invariants and rules changed. A model that wrote none of the changes reviewed them, up to 5acf981d.
It read the diff, and ran the experiments below in the simulator at 0b85a576. The verdicts describe those commits.

## One change hides a server defect

`JobLagTest.scheduleAndBatchProceedUnderConstantLag` first delayed replication frames by 3 s and 8 s, and failed. Commit 1121c799 replaced that fault with
a bandwidth limit, raised the duration from 120 s to 180 s, and reduced the batch from three workflows to two. The new test is useful, but the first was not wrong.

In this experiment, only the active site's replication frames are delayed, for 120 s. None is lost. A workflow starts after 60 s.

| Delay | Release | A standby gets that workflow | Actions of an `AllowAll` schedule | Termination |
| --- | --- | --- | --- | --- |
| 1, 1.5 and 2.5 s | Both | Yes | 20 of 20 | OK |
| 3 and 8 s | 0.3.0 | **No** | 20 of 20 | OK |
| 3 and 8 s | 0.4.0 | **No** | **1 of 20** | **`UNAVAILABLE`** |

Replication stops instead of lagging. The probable cause is `PeerSite.CALL_TIMEOUT`, which is 3 s. The defect is old, but schedules and control
operations now stop with it. No answer was wrong. It has since become a known issue, with an expected failure in `ControlOperationTest`.

## Weaker without need

None of these is known to hide a defect.

| Check | What can now pass unnoticed | Remedy |
| --- | --- | --- |
| `RandomSimulation` creates no orphans; a third of its seeds did | `OrphanDispatchInvariant` and `OrphanSignalInvariant` get no orphan there, although the handling of orphans was rewritten. `DeclaredLossSimulationTest` has 12 seeds and no random faults, and requires no orphan | Add `RelatedWorkflowLoad` to that test, and require orphans |
| `HeldInputScenarioTest.waitingResultIsSalvagedBeforeItsAttemptTimesOut` is deleted | A result still waits for a pending signal. The review found no other test of the timeout condition in `SalvageHandler.tryKeepPending` | Add an engine test with a pending origin ID |
| `UpgradeOrphanScenarioTest` and `UpgradeScheduleOrphanTest` are deleted | They also covered stored data. `UnreconciledReleaseIT` has only a direct child. A schedule's orphan from 0.1.0 now gets tasks, but the deployment manual says that orphans get them only until the scan reaches their parent | Add descendants to the archive, and correct the manual |
| The cases of `ReinjectionTest` for an update that is already re-injected are deleted | Data of 0.3.0 can hold such an update. Its reset, rejection and drop have no test | Write that record directly, as `OrphansTest` does for suspensions |
| `ReleaseFixture.startSites` always calls `initSite`, and drops the rows of every excluded site | For data directories too, `PreviousReleaseIT` would pass if an upgrade needed `site init` or excluded a site. It would then skip that site's rollback records | Do both only for a restore, and assert which sites are excluded |
| `WinningBranchDispatchInvariant.repeatsStoredResult` | It accepts the repeat of any stored result, also if the winner has another result or a closed run. Commit 17636509 fixed such a defect, which `LagWindowRule` had found. `RepeatedForkTest` has three scripted cases | Use the conditions of `LagWindowRule` |
| `DefiniteRefusalInvariant` allows `NOT_FOUND` if the winner lacks the signal | It does not require that the answer was relayed. It relies on `FinalRefusalInvariant`, which scripted scenarios do not enable | Require a relay |
| `InactiveSiteCasesTest` accepts `OK` or `UNAVAILABLE` for each first attempt | An acknowledged control operation under held replication, or a signal that waits | Pass the expected code |
| `AdminCommandsIT` expects no dropped input | It no longer checks the command's output for one, or that the alert's metric rises. `RolledBackOperationTest` checks the API and the counter | Lose an operation by `declare-lost` |

### Remedies applied

A second model that wrote none of the changes applied these. No stricter check showed a server defect.

| Check | Now |
| --- | --- |
| Orphans under random load | `DeclaredLossSimulationTest.orphansGetNoTasksAndLoseNoSignals` requires a lost child in each of 4 seeds. It has no random faults |
| The timeout of a waiting result | `SalvageTest.resultWaitsForAnEarlierInputUntilItsAttemptWouldTimeOut` |
| Orphans in stored data | `FirstReleaseOrphansIT` and `FirstReleaseScheduledOrphansIT` had been added meanwhile |
| An update that 0.3.0 has re-injected | Still without a test of its reset, rejection and drop |
| `ReleaseFixture` | Only a restore runs `site init`. An upgrade must exclude no site, and a restore all but one |
| `repeatsStoredResult` | The winner must not have closed the run, or have an outcome of the step |
| `DefiniteRefusalInvariant` | It requires a failure of the relayed call, which `RelayLog` takes from the frames |
| `InactiveSiteCasesTest` | Each case has its exact code |
| `AdminCommandsIT` | It loses a cancellation by `declare-lost`, and checks the output and the alert's metric |
| `MemoryBudgetScenarioTest` | Exactly 16 resets are decided. The lower bound of 1 would have accepted serial resets |

`WorkflowTree.getPendingInputIds` ignores a lost start whose request ID the winner has started. That is sound: the ID exists only on a losing
branch that recorded the start's loss, the winning run is that request's effect, and no signal's ID has the prefix.

## Weaker, as the design requires

| Check | Reason |
| --- | --- |
| `LagWindowRule` | The exception needs a failed attempt with the same result, and a winner that had not passed the step. `PromiseTest` checks both outcomes |
| `InputDeliveryRule` | It excuses a dropped update, but `CheckRun.checkDroppedOperations` then fails the check, except during an upgrade. It is stricter for resets |
| `SignalDeliveryInvariant` | A late signal in an open run needs a later refusal of its ID. A signal with `TERMINATE_EXISTING` is a control operation |
| `StateFoldInvariant`, `WorkflowTree.getPendingInputIds` | Only three IDs of reclaimed transitions may be absent. Only a copy whose origin has won is ignored |
| `CheckRecord.omitLostWindow` | It applies only if a site never returns, and omits no control operation. It trusts the window's reported start |
| `DuplicateSiteTest` | Only founders on disk copies may halt with "is an old copy". Without that permission, 7 of 25 cases fail, each when a founder learns that its ID is removed. The permission could be limited to those 7, which do not check that the founder joins again |
| `PreviousReleaseIT`, for a restore | A site loses its rollback records with its rows. The backup manual does not say so |
| `QueryTaskTest`, `WorkerCacheCasesTest`, `ShipmentExampleIT`, and the Python and TypeScript test workers | Their workloads avoid a query that now waits under lag. `QueryTaskTest` asserts that wait. The shipment example's own query is affected |
| `ActivityIdConflictTest`, `RetriedActivityReportTest`, `SalvageTest`, `MemberChangeTest` | Five expected failures now assert the undesired behavior as a [limit of the design](../limits-of-the-design.md). They are not fixes |
| `ClientAccessIT`, `SiteResizeTest`, `ForwardedReadCasesTest`, `StrandedDeliveryTest`, and the restore tests | Each asserts the new behavior exactly |
| `UpdateOrderInvariant`, and the other deleted cases | They need a re-injected control operation, an adoption, a merge of backups, or a peer before 0.3.0 |

## As strict, or stricter

**`CutLinkTest` hides no regression.** Without health checks, `oneEndLeavesServiceWhileAnotherNodeIsDown` times out in 2 of 30 seeds on 0.3.0, and in 5 of 30 now.
All 5 fail with the worker bound to the evicted end of the link, and pass with it bound to the healthy end. The test was wrong.
Its sibling case got the same change, and was not run.

**The random simulation still fails on a halt for "an old copy".** `DiskFaults` is unchanged. Commit 0c11128b fixed the false halt in the server.

**`MemoryBudgetScenarioTest`** counts decided resets instead of transactions, after intermittent failures. Its limit of 16 is unchanged, and both counts were 16
at the assertion in one run. That run did not reproduce the failure. A reset reads its history only inside `runReset`.

`SingleEffectInvariant`, `StableHistoryInvariant`, `TransientEvents`, and `UpgradeScenario`'s check of unstored events are stricter.
The other modified tests keep their assertions with a new setup, or assert the new guarantee.

## The new invariants in scripted scenarios

Scripted scenarios do not enable the five invariants of answers. With them enabled, 18 of 762 cases failed, mostly from the `reconciliation` package. None shows a server defect.

| Cases | Behavior that the invariants do not exempt |
| --- | --- |
| 8 | Format version 3 drops an operation |
| 5 | An operator delivers a late signal after a stop |
| 5 | A client repeats a dropped operation, which removes it from the list |

## Not reviewed

- Most deleted test classes were judged by the names of their cases and replacements, not by their bodies.
- Most new tests and workloads, `StoppedWorkflowInvariant`, `DispatchBarrierInvariant`, `StrandedStartInvariant`, `StoppedWorkflowRule` and `ControlAvailabilityRule`.
- The simulated workers, the release archives, and the arguments for the limits of the design.
- Whether the regression seeds still reach their original defects. Added control traffic changes the execution of four in seven.
- No test was run on real processes.
