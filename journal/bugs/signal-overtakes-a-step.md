# A re-injected signal overtook the steps before it

- **Found by** independent testers (models), as the rest of [s-1](s-1-update-overtakes-salvaged-results.md).
- **Symptom.** The old site runs a step that requests an approval, and accepts the signal `approved`. The winner gets the signal first, and then the salvaged result.
  Code that clears its flag before the request loses the signal, and nobody sends it again, because the step does not run again.
  With the Python SDK on real processes, none of 20 such orders shipped before the fix, and all do now.
- **Cause.** An outcome waited for earlier signals, but no signal waited for earlier steps.
- **Fix.** `SignalHolds` keeps a signal pending while the winner has a workflow task and lacks a lost step that was scheduled before the signal. Each task that schedules such a step continues the wait.
  Outcomes that the losing branch got after it had scheduled the last such step are salvaged in the decision that re-injects the signal, so that no task sees them without it. A pending timer that was due when the signal was accepted fires first.
- **What the earlier attempts lacked.** [The first](s-1-update-overtakes-salvaged-results.md) had no end without a worker. In [the second](update-overtakes-a-timer.md), every signal cost a task and could miss a deadline.
  Here the state belongs to the workflow, so all signals behind the same steps share one wait, and the wait ends a second before any timer.
- **A wrong first version.** Any use of a lost result continued the wait. A winner that had left the path, and salvaged thousands of steps by input, then held each signal for a step that it had skipped.
  `SalvageByInputTest.resultIsUsedOnceAfterThousandsOfLaterResults` failed. A task that schedules only other steps now ends the waits of its workflow.
- **Two faults of the first fix,** found by an independent tester (a model) on real processes.

  | Symptom | Cause | Now |
  | --- | --- | --- |
  | In a loop of step and approval, the second signal was not held | Progress was a count of steps, which was equal for both signals | It includes the last step's key, and the salvages of the same decision |
  | A regression: of two parallel results that had shared a task with `cancel`, the first got a task of its own, and the winner charged | Only the last outcome was deferred | `PrecedingSteps` compares event IDs to find what the last preceding step's task had seen. A buffered outcome has no ID, and is salvaged only if the run is otherwise idle |

- **Tests.** `SignalOrderTest`, `RandomSignalOrderTest`, `PendingSignalTest.signalFollowsAnEarlierResultOfAStepThatTheWinnerHasNotScheduled` and `ReinjectionTest.firesOnlyTheTimersThatWereDueBeforeTheSignal`.
- **Cost.** A held signal waits for one workflow task per lost step, and takes a reconciliation pass for each. Each deferred outcome takes one more transition. Without a worker, the signal is 10 s later.
  A winner that has passed all lost steps, and has a task when the tail arrives, delays the signal by that task. Nothing is stored. The cost in a large rollback was not measured.
- **Why the checks missed it.** No promise orders signals and steps, and scripted workflows accept a signal at any time.

## A result got a task without the signal that shared its task

- **Found by** a third tester (a model). A parallel leg charged 12 of 12 canceled shipments. With a worker that started late, release 0.4.0 was right, so that part was a regression of the holds.
- **Cause.** A tail arrives in parts, and each part was used at once. The result was salvaged before its signal had arrived. A second path had the same effect: between the signal's arrival and its pass, any decision salvaged the outcomes before it.
- **Fix.** Nothing of a losing tail is carried over until the workflow has all of it. `LagWindows.awaitsLosingTail` fetches the rest, and the end of the fetch starts the pass. A signal's row sets the bound of salvage to `MIN_ID`, so only a pass releases earlier outcomes.
- **On real processes,** a polling Python worker charged 12 of 12 before the fix, and a late one 1 of 12. Neither charged any after it.
- **Rejected.** Asking the old site only while the last losing task is yet to arrive saves most calls. It misses a signal that arrived during a step whose outcome is in a later part.
- **Tests.** `SignalOrderTest.signalJoinsTheTaskOfAResultThatIsAlreadySalvaged` and `pollingWorkerGetsNoResultWithoutTheSignalThatArrivesAfterIt`.
  Three cases of `SalvageByInputTest` killed the old site at the first use of a partial tail. They now kill it at the arrival of that part, and assert the same.
- **Cost.** While a tail arrives, each forked workflow takes one more call to the old site and one more pass, and the rest of its tail crosses the link twice. If the old site dies again, the part that has arrived is used 30 s later.
- **Why the checks missed it.** `RandomSignalOrderTest` started the winner after the whole tail had arrived.

## A signal shared the task of a result that an earlier task had seen

- **Found by** the second tester. Code that clears its flag after the step lost the signal.
- **Cause.** Nothing said which task had seen an outcome. `PrecedingSteps` inferred it from event IDs, and only for the tasks that had scheduled a step.
- **Fix.** The receipts of signals and outcomes have a **task position**: the last workflow task that had started. Equal positions shared a task. An outcome also has the position of the task that scheduled its step.
  That replaces the inference and its special case for buffered outcomes. `ReplayProgress` holds a signal while the winner's next task would get a signal and an outcome of different positions.
- **Rejected.** The receiving site could derive the positions, but it gets the transitions singly, by three paths, and would have to store a cursor for each.
  One task for each lost task would make every signal cost a task.
- **What the extended random test found in this fix.**

  | Symptom | Cause | Now |
  | --- | --- | --- |
  | A result got a task without the last signals of its task | A page of pending inputs ends at 1 MiB or 128 inputs | A page leaves its last task to the next. If one task fills it, `TailBarrier` holds the workflow's tasks until the next page |
  | A signal lacked the results that followed it in its task (seed 46) | Only the last page salvaged those | Each page that ends a task does |
  | The last signal of a task was held (seed 147) | Each signal was checked alone, and the lost steps can change between two pages | The signals of one task are released together |

- **On real processes,** with a Python worker that polled throughout or started late, 0 of 12 such orders completed before the fix, and all after it.
- **Tests.** `SignalOrderTest.signalFollowsTheTaskThatHadSeenTheLastResult`. `RandomSignalOrderTest` now has buffered inputs, checks the grouping in both directions, and has a variant whose tail arrives in parts.
- **Cost.** A signal has 2 or 3 more bytes and an outcome 4 to 6, and up to 6 and 12 after a continue-as-new. A signal waits for one more task wherever a lost task had separated it from an outcome.
  A tail from before format version 5 has no positions, so its signals wait only for a task that exists without any outcome.
  If a signal was buffered behind a task that then failed, the winner still gets that task's inputs without it.

## Open

**The steps after a lost continue-as-new or retry run again, so they do not hold a signal.** The winner's next run has another random ID, and a step key begins with the run ID.
The signal follows the continue-as-new and the scheduling of the first step. `SignalOrderTest.signalFollowsTheSalvagedStepsOfTheNextRun` is the expected failure.

| Attempt | What broke |
| --- | --- |
| Derive the next run's ID from the previous run, its steps and the input. It was coded and simulated | Seed 7006, one of 48, failed `WinningBranchDispatchInvariant`: a worker decided the new run's first task from its cached copy of the lost run. `WorkerCachePolicy` could treat such IDs as it does a child's. It cannot tell how far the lost chain went, so after one forced failover every later run of every older chain would cost an eviction task |
| Keep the IDs, and continue the step key across the runs. It was not coded | An activity that gives its run ID to another system would be skipped, and the answer would go to a run that does not exist. That is worse than a repetition |

[Salvage by input](../../docs/repeated-steps.md#salvage-by-input) covers these steps for the types that an operator declares safe.

## What has no fix

| The winner | Execution 1 | Execution 2 |
| --- | --- | --- |
| Has started a timer, as the losing branch did before the step | It sleeps, and then runs the step. The signal must wait | Another input has made it await the signal, with that timer as its deadline. The signal must not wait |
| Has a task that no worker takes | A worker arrives later. The signal must wait | None ever does. Promise 3 requires the signal on the branch |

The server has equal records in both executions of a row. The same holds for a child, or a step without a lost outcome, in place of the timer.
`SignalOrderTest.signalFollowsATimerThatTheWinnerStartsAgain` is the expected failure, and `heldSignalPrecedesATimerOfTheWinner` and `signalsReachTheWinnerWithoutAWorker` are the second executions.
