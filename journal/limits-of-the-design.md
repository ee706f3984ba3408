# Limits of the design

## Problem

Seven known wrong answers had each survived one or more fixes. A design review argued that none has a fix, because the server cannot tell two
executions apart that need opposite answers. A model that did not write those arguments tried to refute each. A time limit or a cap did not count as a fix.
The attempts are on paper unless they name a test or a commit. The [guarantees](../docs/guarantees.md#limits-of-the-design) state what remains.

## A stranded signal overtakes a step or timer

The losing branch has a step and then a signal. The winner has not scheduled the step. It is on its way to it, or it has taken another path and awaits the signal.

| Attempt | Why it fails |
| --- | --- |
| Hold the signal until the winner reaches the step | The second winner never gets it, against promise 3 |
| Hold it until the winner has nothing pending | A workflow that awaits the signal with a timeout has a pending timer, and would time out although the site has the signal |
| Hold it only while the winner's history is a prefix of the losing branch | Exact while it applies, but a fork normally begins with an input that the losing branch lacks. The first such input brings the two executions back |
| Reset the winner to the fork, and replay the tail first | It rolls back what the new site has acknowledged, outside the lag window |

The argument was too wide: a wait for a workflow task alone has none of these faults, and [is built](bugs/signal-overtakes-a-step.md). It stands for a timer that the winner starts again.
Test: `SignalOrderTest.signalFollowsATimerThatTheWinnerStartsAgain`.

## The winner keeps a result that the losing branch compensated

"Charge, timer, remind" needs the first result salvaged. "Reserve, timer, release" forbids it. [The bug's entry](bugs/leads-1-salvage-of-an-undone-result.md) has four rejected rules, of which 9d85af32 built one.

| Further attempt | Why it fails |
| --- | --- |
| Extend the dispatch barrier from control operations to fired timers and signals | It would be correct for those two causes. But nearly every step of a shipment follows a signal or timer, so steps would stop under replication lag. `--multi-site-activity-types` is that barrier for the steps that need it |
| Recognize a compensation by its input, which contains the earlier result | A reminder contains the receipt too, and a codec hides both |

The argument stands: the fault needs no salvage, only a replicated reservation and a stranded release.
Test: `SalvageTest.winnerKeepsNoCompensatedResultIfANewSignalSelectsAnotherPath`. `MultiSiteInvariant` checks the remedy.

## A lost attempt reports by activity ID

The request is the same whether the winner's attempt or a lost one sends it.

| Attempt | Why it fails |
| --- | --- |
| Compare the report's identity with the attempt's worker | The reporter is normally another process |
| Guard every ID whose stored losing attempt has another plain input | It catches `step-3`, but only after the tail has arrived. It also refuses the only report of `customs-filing-4711` if the input has a timestamp, so that step times out and runs again. Business IDs would stop being a remedy |
| Refuse every report by ID for an activity that is newer than an open lag window | Exact until the tail arrives, but no such activity completes while a site is down. Afterwards the previous row applies |
| Treat an ID that ends in a small number as generated, like an SDK's counter | `step-3` would be refused, but not `step-c` or `step-1003`, and the business ID `leg-2` would wait for the old site. It only moves the boundary. [Built later](bugs/report-by-id-of-another-branch.md#counted-ids) |

The argument stands. The server can detect the ambiguity, and cannot resolve it.
Tests: `ActivityIdConflictTest.resultCompletesNoOtherStepIfItsIdIsAConstant` and `lostAttemptCompletesNoOtherStepByTokenOrBusinessId`.

## An SDK repeats a report by activity ID

An equal report is a repeat, or belongs to the next activity with that ID.

| Attempt | Why it fails |
| --- | --- |
| Acknowledge a report that equals the ID's last outcome | Two approvals have equal results. The second would be acknowledged and lost |
| Do so only if the report names a closed run | Sound, since no next activity can follow, so the argument is too wide here. But a retry usually finds the run open, so callers must handle `NOT_FOUND` anyway. It costs a scan of the run, and differs from Temporal. Not built |

The argument stands for open runs. Tests: `RetriedActivityReportTest.repeatedResultByIdIsNotFoundAndStaysSaved` and `repeatedResultByIdCompletesNoOtherActivity`.

## An SDK repeats a termination

A termination, a deletion and an activity operation have no request ID. The node's own repetitions [have a call ID](bugs/leads-3-repeated-call.md). An SDK's retry has the bytes of a second call.

| The second call finds | If it is a retry, it needs | If it is a new call, it needs |
| --- | --- | --- |
| A later open run | No effect | That run's termination. A supervisor that restarts a workflow sends the same reason each time |
| The run that an equal call has terminated | OK | `NOT_FOUND`. Two threads of one process share an identity, and the one whose termination succeeds can be the one that refunds |

| Attempt | Why it fails |
| --- | --- |
| Acknowledge a termination that equals the one which closed the named run | It changes one condition in `ExecutionHandlers.terminateWorkflow`. But both threads then succeed, without any fault and unlike on Temporal. The wrong `NOT_FOUND` needs a lost response, and still says that the run is closed |
| Do so only for a call with Go's `x-retry-attempt` header | The second thread's first attempt can have failed before it arrived. Python sends no such header |
| Spare a run that started after the call's first attempt | No field has that attempt's time. The timeout of a gRPC call is relative |
| Answer `UNAVAILABLE` instead of `NOT_FOUND` | It claims nothing, but no repetition would ever get an answer |

The argument stands, except if the leader knows that it [acknowledged nothing](bugs/retry-of-an-unconfirmed-stop.md). Tests: `RetriedTerminationTest.retrySparesALaterRun` and `onlyOneOfTwoEqualTerminationsSucceeds`.

## A signal is repeated under a new request ID

The second call is a repeat, or a new signal with equal content.

| Attempt | Why it fails |
| --- | --- |
| Match by name and payload | Two scans of one pallet are two acknowledged signals, and one would be lost. A codec's nonce makes a true repeat differ |
| Let any refusal in a lag window make all earlier signals late | One sender's refusal would keep other senders' acknowledged signals from an open run. It does not prevent the duplicate |

The argument stands. Tests: `LagWindowRefusalTest.repeatedSignalIsDeliveredOncePerRequestId` and `refusalUnderANewRequestIdDoesNotCoverTheStrandedAttempt`.

## An abandoned attempt arrives after the refusal

The argument was that a delayed attempt equals a new call, because a gRPC timeout is relative. That holds only behind a proxy: on a direct connection,
[a ping](refusals-after-retries.md#an-attempt-that-arrives-after-the-refusal) tells them apart.

| Attempt behind a proxy | Why it fails |
| --- | --- |
| Let a refusal bar its request ID for good | A sender whose request ID is a business ID gets `NOT_FOUND` before the start, and sends the signal again after it. That signal could never be delivered. A termination has no ID to bar |
| Answer a matching attempt with `UNAVAILABLE` once, so that only a live client repeats it | A proxy can hold two abandoned attempts, or repeat one itself. Each further round only asks for one more |

## Former members return on disk copies, with one site

Three nodes after a power cut have the same disks and messages as their copies, cut off from their successors ([the bug's entry](bugs/former-members-on-disk-copies.md)).

| Attempt | Why it fails |
| --- | --- |
| Detect a copy by inode numbers, change times or the machine ID | A block-level snapshot of a virtual machine preserves all of them |
| Wait for every node of the configuration file | The copy has the old file |
| Never replace the last founder | A site could not leave its first machines, and that founder can be copied too |
| Have clients carry the newest term | Temporal's SDKs return no such value with a start or signal |
| A hardware counter, or an external witness | It is state outside the site's disks. A second site is that witness |
| Ask an operator after each restart of all nodes | Exact if the operator knows, but no power cut would end unattended |

The argument stands. Tests: `MemberChangeTest.isolatedFormerMembersOnDiskCopiesFormNoSecondGroup` and `isolatedFormerMembersFormNoGroupIfTheirDiskCopiesAreWiped`.
