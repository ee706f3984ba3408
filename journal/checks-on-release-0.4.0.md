# The new checks on release 0.4.0

## Problem

An invariant that has never failed may check nothing. Most invariants of this release had failed only on code from the middle of its development, and one had never failed.
Three further gaps were real:

- Only backlog rows were compared with the state during a run. Visibility was compared at the end, through the API. Slots, timer rows and backlog counts were never compared.
- Exceptions were injected only into a listener that the test had added, after all of the server's own.
- The simulator and `check` killed a node some time after its pages were damaged, and counted that as a kill during a repair or a copy without evidence.

## Running the simulator on 0f843d5b

The current sources of `simulator` compile against the unchanged server jars of 0f843d5b after these edits to a copy:

- `VirtualProcess`, `VirtualFileSystem` and `VirtualObjectStore` are those of 0f843d5b. `PageFaults`, `PageFetchKills` and `ArchiveFaults` are removed.
- Calls of later methods are removed or replaced: `InputIds.findPauseId`, `hasPermitOptions`, `readRemainingBytes` and the tolerance of `CorrectedClock`.
- In random seeds, `Scheduler.reportFailure` prints the first violation of each other invariant and continues, so that one frequent failure hides no other.

| Rule | Invariant | Fails on 0f843d5b in |
| --- | --- | --- |
| Backlog rows equal the state | `BacklogInvariant` | 30 of the seeds 1 to 120 |
| Counts equal the rows | `BacklogCountInvariant` | All of the seeds 1 to 10 without faults |
| No task waits beside an idle poller | `IdlePollerInvariant` | Seed 4 of those 10 |
| Only a start or a stop writes to an unknown workflow | `UnknownWorkflowInvariant` | 9 of 120 |
| A cancellation removes no stranded start | `UnknownWorkflowInvariant` | A script: strand a start, kill its site, fail over and cancel by workflow ID |
| Ask the tree, not the IDs | `SavedStepInvariant` | `FailbackSalvageTest`, and none of the 120 seeds |
| An answer to a report is final | `RefusedResultInvariant`, `ReportByIdInvariant` | 1 and 2 of 120 |
| The barrier follows the last control operation | `DispatchBarrierInvariant` | 22 of 120 |
| A call that has written never says "no effect" | `FinalRefusalInvariant` | A script: one termination just after replication is held |

The two scripts are not committed. `UnknownWorkflowTest` and `ControlOperationTest.errorSaysNoEffectOnlyIfTheCallHasNotWritten` have their steps.
`IndexInvariant` found nothing on 0f843d5b in the ten seeds without faults.

`BacklogFailoverTest` takes 40 shipments with overlapping steps through a backlog of 40 s and a graceful or forced failover. On 0f843d5b it counts 40 of their 80 waiting tasks.

## The idle poller

The invariant first passed 30 seeds on 0f843d5b, although 13 of them had wrong backlog rows. Three things hid [that bug](bugs/second-activity-deletes-backlog-row.md):

| What hid it | Change to the even seeds without faults |
| --- | --- |
| A task's offer outlives its row by 20 s | The workload ends with 30 s at the rate 0 |
| The end of the second activity wrote the first one's row again, within 600 ms | Three workflows have overlapping steps of 4 s |
| A pause or reset of the activities wrote their rows again | `TaskQueueLoad` makes none during that backlog |

The first change alone, and the first two, still passed. Even now only one of five such seeds fails, so `BacklogInvariant` remains the sharper check of that bug.

## The other indexes

`IndexInvariant` derives whole indexes, where the server writes differences. Each of these defects was put into the server on purpose:

| Defect | Seeds that fail |
| --- | --- |
| An ended attempt keeps its slot | 3 of 3 |
| A timer's old row stays | 1 of 1 |
| An idle workflow's timer row is 500 ms late | 3 of 3 |
| The timer row of a workflow with a task never moves to an earlier time | **0 of 3** |
| A pause does not change the run's row | 3 of 3 |
| Old postings stay | 1 of 1 |
| The counts of an earlier session are merged and not deleted | 3 of 3 |

The probable reason for the miss is that such a workflow is seldom sealed, and its deadlines are near. A row within 3 s of the latest clock counts as the retry of a due deadline.
An earlier run's row is checked for its presence, postings and counts, but not for its fields.

`BacklogCountInvariant` is separate, because those counts are in a leader's memory and include staged changes. Under faults they can differ from the rows for as long as the fault lasts.

The new invariants take 3.5% of the CPU time of 12 seeds with faults, and 7.5% of four without.

## Listeners

`EachListenerFailureTest` finds the 15 listeners of a partition by reflection, so a new one is included. Each throws after its own work, once at the active site and once at a standby.
No node exits, six other workflows of the partition complete at that site, and its indexes are right. All 30 cases fail if `WorkflowFailures` rethrows the exception.

## Kills during a repair or a copy

| | Repair | Copy |
| --- | --- | --- |
| Simulator | The node's request for pages has reached its peer, and has no response yet | Up to 4 ms after such a request, if the replica's rows still record the transfer |
| `check`, `damaged_pages` | The node has logged the repair of a page, and the page is still damaged after the kill. A slow network prolongs the repair | Each sync takes 400 ms, and the kill follows the first restored page by less than that |

150 new seeds had 13 kills during a repair and 87 during a copy, and passed. `RandomSimulationTest` requires both counts. The earlier kills remain, as `kill-after-page-damage` and `kill-after-page-loss`.
`check` reports its counts and does not require them: a node that leads no partition repairs nothing, and a starved checker can kill too late.
With only `damaged_pages`, `single-site --seed 1` and `node-faults --seed 5` each passed with one kill of each kind.
