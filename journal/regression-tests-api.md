# Regression tests for access, lost work and differences from Temporal

## Problem

Most tests for these faults of release 0.1.0 were written after their fixes, and had never run against that release. Such a test
can pass on the faulty code, or fail there for another reason.

## Method

Each test was copied into a copy of commit `e01bfce`, and compiled against the unchanged jars of its server. Besides package names,
only test support was adapted: `TestBranch.confirmMessages`, `SimulatedNode.getProcess` and the simulator's rebuild of a site were
added, and statements of other tests that did not compile were removed. The real-process tests started nodes of 0.1.0.
Each test in the tables failed there as stated, and passed on the current code.

## Access, crashes and lost work

| Fault | Test | Failure on 0.1.0 |
| --- | --- | --- |
| A start whose memo holds a batch acts on another namespace | `SystemRunScenarioTest.startWhoseMemoHoldsABatchOfAnotherNamespaceIsRefusedWithoutEffect` | The other namespace's workflow is terminated |
| Other calls, commands, schedules and batches write the server's runs | In that class: `workflowCallsRefuseAReservedId`, `commandsRefuseAReservedId`, `commandsRefuseADivisionOfTheServer`, `scheduleStartsNoWorkflowWithAReservedId`, `batchCannotSignalTheRunOfAJob` | The write is accepted |
| Concurrent reads of a large history exhaust the heap | `LargeCallsIT.answersConcurrentReadsOfALargeHistory` | Two of three nodes end with `OutOfMemoryError`; 829 of 1,000 reads get `UNAVAILABLE` |
| Lists are neither refused early nor dropped when they expire | `ScanLimiterTest.refusesExcessListsAtOnceAndServesTheRest`, `doesNotStartListsThatExpiredWhileTheyWaited` | All 5,000 and all 100 lists start, instead of 8 |
| Expired calls still load their workflows | `DroppedWorkTest.callsThatExpireInTheLoadQueueLoadNothing` | 2,132 loads; the limit is 500 |
| A Go worker's simultaneous large results are refused | `LargeCallsIT.savesSimultaneousLargeResultsOfAGoWorker`, with 200 of 1 MB and 500 of 400 KB | In both cases the worker gets `RESOURCE_EXHAUSTED` for 32 MiB of incomplete requests |
| Activities with large inputs start and are never delivered | `LargeCallsIT.deliversEveryQueuedActivityWithALargeInput` | 114 and 115 of 200 are missing after a minute, in two runs. Their responses were replaced by refusals |
| A site that is rebuilt with new node names has no voters | `SiteRebuildScenarioTest.siteRebuiltWithNewNodeNamesReplacesItsGlobalVoters` | The three lost nodes are still voters, and no new one is |
| A forced failover moves to a site that is receiving a snapshot | `SnapshotFailoverTest.forcedFailoverToTheReceiverOfASnapshotIsRefused` (trimmed log), `ConfirmationCasesTest.forcedFailoverToASiteThatAwaitsACopyIsRefused` (wiped disks) | The call succeeds |
| An automatic failover does the same | `ConfirmationCasesTest.automaticFailoverSelectsNoSiteThatAwaitsACopy` | A failover to a wiped site completes |
| A registered namespace exists at one site | `NamespaceScenarioTest.registrationWithoutSitesReplicatesToAllSites` | Its only site is west |
| A site that lacks a namespace counts 0 workflows | `NamespaceScenarioTest.siteThatLacksANamespaceRefusesCountsPollsAndLists` | The count succeeds |

## Differences from Temporal

A probe is a case of `DifferentialIT.answersProbesLikeTemporal`. "Python" is `DifferentialIT.pythonClientObservesTheSameEdgeCases`.
Both also run against Temporal's development server.

| Fault | Test | Failure on 0.1.0 |
| --- | --- | --- |
| Empty search attributes and headers are absent | `DifferentialIT.goClientDescribesAWorkflowWithoutSearchAttributes`; probe `emptyFields` | Go panics in `DescribeWorkflow`; only Temporal has `search_attributes` and `header` |
| A timer of zero duration never fires | Python; probe `zeroTimer`; `TimerTest.firesATimerOfZeroDuration` | Still waiting after 40 s; `INVALID_ARGUMENT`; no timer event |
| An update ignores its RPC timeout | Python; probe `updateDeadline` | Still waiting after 40 s; `OK` instead of `DEADLINE_EXCEEDED` |
| An update hangs during a cron wait or a start delay | Python; `UpdateTest.endsAStartDelayForAnUpdate` | Still waiting after 40 s; no workflow task |
| An eager activity reports the wrong timeout | Probe `eagerActivityTimeoutTie`; `ActivityEdgeCaseTest.scheduleToCloseWinsATieWithTheTimeoutOfTheAttempt` | `START_TO_CLOSE` |
| A reset parent loses the result of a deleted child | `ExpiredChildTest.resetParentGetsTheResultOfAChildThatRetentionDeleted` | `ChildWorkflowExecutionTerminated` |
| Other messages go wrong after a reset of a parent or a child | `ResetWithChildrenTest` | Six of seven cases fail: two results, a signal and two terminations are lost, and a child starts again |
| A stream of signals keeps a run from closing | `SignalBackpressureTest.closesByTheThirdTaskUnderASteadyStreamOfSignals` | It closes with 100 signals per task, and not with 101 |
| Unset timeouts read as zero | Python; probe `unsetFields` | `0:00:00` instead of `None`; both fields are present |
| An update in the task that fails the run is rejected | Probe `updateInFailingRun`; `UpdateTest.doesNotRejectAnUpdateThatTheClosingTaskIgnored` | `OK` instead of `NOT_FOUND`; "not supported by the worker" |
| A reset activity repeats attempt 1 | Probe `resetOfRunningActivity`; `ActivityEdgeCaseTest.attemptThatIsResetWhileItRunsCountsAsTheFirst` | Attempt 1 instead of 2 |
| A malformed run ID, a namespace's name with its ID, and a 3 MB query result are not refused | Probes `malformedRunId`; `namespaceNameAndId`; `oversizedQuery` | `NOT_FOUND`; `OK`; `OK` |
| Cron schedules are misread | `CronSchedulesTest.findsTheSameTimeAsTemporal` | `SUN-THU` and `*/24` are refused, and `1/2` fires on Sunday |
| `NOT` matches runs that lack the attribute | `IndexScanTest.pagesHoldExactlyTheMatchesInEveryOrder`; `BatchScenarioTest.negatedConditionSkipsTheRunsThatLackTheAttribute` | Five queries list too many runs; the batch signals three runs instead of one |
| A schedule's range, a default retry interval and an activity's last attempt are described wrongly | Probes `scheduleRanges`; `signalWithStart`; `standaloneActivity` | No end and step; 100 ms instead of 100 ns; no time |
| An altered task token is accepted | `ForgedTokenTest.activityTokenWithAnyOneBitChangedIsRefused`, and the same for workflow tasks and queries | Each kind accepts a changed token |

## Tests that did not show their fault

| Test | On 0.1.0 | Change |
| --- | --- | --- |
| Reads of a large history | It failed only because 983 reads got `RESOURCE_EXHAUSTED`, which is a correct answer. The limit of its one connection protected the heap | 30 connections to three nodes |
| Expired loads | It passed, because it allowed 2,500 loads. The current code makes 280 | The limit is 500 |
| The probe of an update in a failing run | It had a start delay, so it failed before the update was delivered | A second probe has no delay |

No test had sent the forged memo itself, let retention delete the child, or put `NOT` in a batch.

`DroppedWorkTest.activityOfADiscardedResponseIsReleasedAtOnce` calls a method that 0.1.0 lacks, so it is not in the table.
`batchInTheUpsertedMemoOfAWorkflowHasNoEffect` passes there too: that release already ignored the memo under an ordinary ID.

## Wrong guess

A new test expected no automatic failover when both standbys are behind a trimmed log and the active site dies. The current code
fails over. That is correct: the only source of their snapshots is down, their own data is intact, and the new site is writable
within 10 s. The test now asserts that.
