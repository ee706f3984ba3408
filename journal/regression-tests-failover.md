# Regression tests of failovers and their reports

## Problem

Most tests for the failover faults of release 0.1.0 were written together with their fixes, and had never run against that release. Such a
test can pass without reaching the fault.

## Method

Each test was copied, given the old package names, and run against the jars of 0.1.0 (e01bfce) with that release's simulator. Where a test
reads a field that 0.1.0 lacks, the copy asserts the same fact through the old API, and the table says "old API". Every test passes on
the commit that adds this file.

## The five promises

| Fault | Test | Failure on 0.1.0 |
| --- | --- | --- |
| A query task reaches a worker after a whole failover | `WorkerCacheIT.queryThatIsDelayedAcrossAFailoverLeavesNoLosingStateInTheCache` | Real workers of TypeScript and two Python versions answer `BX` instead of `B`. `X` is only on the losing branch. Without that assertion, each completes the next task from this state and misses the closing signal, so no run has a result |
| A worker fetches a sticky task's history at a standby | `WorkerCacheIT.historyThatIsFetchedAtAStandbyLeavesNoLosingStateInTheResult` | The same three workers return the losing `A.` instead of `B.` |
| A wiped site answers reads during its copy | `ConfirmationCasesTest.wipedSiteRefusesReadsUntilItHasCaughtUp` | `NOT_FOUND` instead of `UNAVAILABLE` |
| | `WipedSiteReadsTest.everyReadDuringTheCopyIsUnavailableOrComplete` | Histories with 3 and 4 of 6 events, which `StableHistoryInvariant` reports |
| An isolated site returns a result that has lost | `InactiveSiteCasesTest.isolatedSiteWithholdsAResultThatHasLost` | It returns the completion of a run that the active site has terminated |
| The child of a losing branch keeps running | `BetweenWorkflowsScenarioTest.descendantsOfALosingBranchDispatchNothingUntilTheyAreAdopted` | The count of started steps goes from 13 to 60 |
| Its steps are in no report | `LostWorkReportTest.childOfALosingBranchIsReportedWithItsSteps` | Old API: the rollback records list 0 of 2 steps |
| A schedule with overlap Skip has two open runs | `ScheduleScenarioTest.workflowOfALostTriggerIsTerminatedIfAnotherIsRunning` and `skipPolicyHoldsWhenOnlyTheStartedWorkflowIsStranded` | Both runs are `RUNNING`; two runs instead of one |
| A lag window omits an earlier version | `LagWindowTest.stepFromBeforeAGracefulFailoverIsLostOnlyInsideAWindow` | 7 events roll back, and the window shows 0 |
| | `ReplicationSummaryTest.windowCoversAnEarlierVersionThatTheTargetSiteLacked` | The window starts at the later version's watermark |
| The retry of a stored signal is refused | `InactiveSiteCasesTest.retryOfAStrandedSignalIsNotRefused`, and its siblings for six other writes | `FAILED_PRECONDITION` instead of `UNAVAILABLE` |
| A suspended site keeps its lease | `LeaseScenarioTest.siteSuspendedWithAStoppedMonotonicClockAcknowledgesNothingAfterResuming` | 16 signals are acknowledged in the 3 s after it resumes |
| A late signal cannot reach a run that was terminated during its start delay | `InputCasesTest.lateSignalIsDeliveredToARunThatWasTerminatedDuringItsStartDelay` | "Can only reset workflow to event ID in range" |
| A forwarded start is not found during a forced failover | `ForwardedReadCasesTest.resultOfAnAcknowledgedStartIsFoundThroughoutAForcedFailover` | 50 to 54 of 100 reads get a `NOT_FOUND` that mentions no lag window |
| A query waits at the old site of a graceful failover | `InactiveSiteCasesTest.waitingQueryFollowsAGracefulFailover` | No answer. When awaited, the query fails with "No worker" after 8.5 s |
| The checker accepts a step that runs again at the site that saved it | `PromiseTest.detectsRepetitionAtTheSiteThatSavedTheStepAfterAFailback` | No violation |
| A witness attests a disk copy from about the time at which it stopped | `OldDiskTest.refusesCopyFromHalfASecondBeforeOnlyWitnessStopped` | Two leaders in one term, in all 7 cases |
| | `OldDiskTest.refusesCopyFromOneSecondAfterLocalWitnessStopped` | A leader confirms sequence 77 after 83 had committed. The case with remote witnesses passes |
| | `PeerObservationsTest.attestsOnlyADiskFromWithin800MillisOfTheLastObservation` | Old API: `CURRENT` at 800 and 1,999 ms |

## Reports

| Fault | Test | Failure on 0.1.0 |
| --- | --- | --- |
| A step that may have run twice is in no report | `RepeatedStepsTest.stepThatOnlyStartedOnALosingBranchIsReported` and `stepThatWasRunningWhenItsSiteDiedIsReported` | Old API: two rollback records without a step; no record |
| A step that completed on two losing branches counts as run once | `RepeatedStepsTest.stepThatCompletedOnTwoLosingBranchesIsRepeatedAlthoughItIsSalvaged` | `SALVAGED` twice instead of `REPEATED` |
| A step that completed on both branches, in different orders, counts as rolled back | `RepeatedStepsTest.stepThatCompletedInAnotherOrderIsRepeated` | `ROLLED_BACK` instead of `REPEATED` |
| `rollback list` looks complete before the old site's writes have arrived | `AdminCommandsIT.forcedFailoverIsReportedWithItsRollbacksBranchesAndLateSignals` | "No rollbacks." |
| The lag of a long hold is too old | `LagReportTest.lagOfALongHoldIsTheAgeOfItsFirstWrite` | 79.0 s instead of 18.9 s |
| The lag after a restart is the whole log | `LagReportTest.lagSurvivesARestartWhileThePeerIsUnreachable` | All 452 events instead of 450 |
| The failover dialog ignores a change of the active site | `ConsoleIT`: "an open failover dialog follows another failover, and a stale request is refused" | After 30 s it still names the old site and says "east has every event now". A click then forces a failover |
| | `ConsoleIT`: "shows what is at risk before it fails over" | The dialog's request names no failover version |
| An acknowledged update rolls back without a count or alert | `InputCasesTest.acknowledgedUpdateThatFindsItsRunClosedIsCountedAndListed` | Old API: `REFUSED`, and every count of the reconciliation status is 0 |

## What the tests had missed

The new cases found no wrong answer in the server.

| Not covered | Added |
| --- | --- |
| A wiped site was read only while it had received nothing, so no history could be too short | `WipedSiteReadsTest` reads throughout the copy |
| The window of an earlier version was tested only on handwritten watermarks | `LagWindowTest` |
| The simulator's boot-time clock was its monotonic clock, so only the wall clock ended a lease | A case in which the wall clock stops too. Removing either clock from `ClockReading` fails one of the two cases |
| A forwarded read was made only at the target site, with a run ID, while the old site was up | Cases for a third site, no run ID and a killed site |
| The console test built its own request with an expected version, and never read the dialog's | An assertion on the dialog's request |
| No test read the alert rules | `AdminCommandsIT` finds the counters of two rules in a node's metrics |
| The old site stayed up while steps completed in another order | It is killed |

The lag window's original input no longer rolls anything back: on three sites, a graceful failover confirms the earlier version. Our first
replacement declared two sites lost. That loses confirmed history by design, which `ConfirmedHistoryInvariant` rejects. On five sites, two
copies confirm nothing, so the step can lose with every invariant in force.

## Removing each half of R9

| Change | Failures among 74 scripted cases | Failures among random seeds 1 to 100 |
| --- | --- | --- |
| None | 0 | 0 |
| No fence: `VersionFences.isFenced` returns false | 1: `ConfirmationCasesTest.fenceSurvivesAPowerCutAndKeepsALateTailUnconfirmed` | 20, first seed 6 |
| No catch-up: `ActivationQuorum.isReached` ignores missing entries | 10, such as `ConfirmationCasesTest.newSiteFetchesConfirmedEntriesAlthoughLogShippingToItIsHeld` and `MultiSiteDurabilityTest.acknowledgedStepSurvivesASiteThatNeverReturns` | 9, first seed 7 |

`ConfirmedHistoryInvariant` reports all of them except seed 91 without the fence, where `WinningBranchDispatchInvariant` fails first. Seeds 6
and 7 are among the fixed seeds of `RandomSimulationTest`.
