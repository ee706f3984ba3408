# Control operations are confirmed, not re-injected

## Problem

Release 0.3.0 acknowledged every write at the active site, and replayed the stranded updates, cancellations and terminations on the winning branch.
Python shipments under 20 s of held replication, with the killed site returning after 3 minutes, gave (one run):

| | Count |
| --- | --- |
| Acknowledged updates dropped | 46 of 165 |
| Updates whose result changed | 77 of 165 |
| Stopped workflows that ran further steps | 20 of 25, of which 7 captured a payment |
| `NOT_FOUND` for a workflow whose start was acknowledged | 109 calls |

These operations do not commute with steps, timers or each other, so no replay order is right. Three releases of patches had added waits, caps and
time limits, and the boundary of each was the next known bug.

## Options

| Option | Result |
| --- | --- |
| Keep patching the replay | 44 known wrong answers, most of them remainders of earlier patches |
| Confirm every write | Exists as `--durability multi-site`. Intake stops under lag, and every step pays two round trips |
| Confirm the answer of a control operation, and nothing else | In a model of one workflow ID, 2,000 seeds: 45 with a refused request applied, 358 with a run opened after a stop, 636 with a step after a lost operation |
| The same, and every refusal claims the version | No refused request applied, but in 369 seeds a `NOT_FOUND` rolled back an acknowledged start |
| **Confirmed answer, confirmed start, claim only against an open run, stop marker, dispatch barrier** | No fault in 20,000 model seeds. Chosen |

## How it is built

`WorkflowRequest` has the stages, and a `RequestPolicy` is all that they know of a request. A client write is a control operation unless its method
says otherwise, so a new method is safe by default.

**The claim comes before the decision.** The first plan caught a handler's refusal inside its transaction, discarded its records and appended a claim.
That misses refusals that come from a read, such as a reset of a run that is not found, and an update that a closing run aborts seconds later.
An operation on an open run either writes or must claim, so admission claims at once. No tail can then change the branch, however many reads and
decisions the handler makes. One more decision after the handler (`AnswerCheck`) covers workflows without an open run. Handlers did not have to change.
The cost is two empty decisions per control operation, each a heartbeat round inside the site. Starts and signals pass neither unless they are refused in a lag window.

**Confirmed start uses the current run's first transition.** The state does not have the transition that opened the chain. Waiting again for each new run
would starve an operation on a workflow that continues as new faster than a round trip, so the request waits once and remembers the chain.

**The barrier defers the task, and does not hold it.** Multi-site steps start their attempt and then hold the poll until the start is confirmed. Reusing that
needs no new state, but occupies one poll per round trip: by arithmetic, five pollers at 150 ms would start 33 such activities a second, and the wait would count against start-to-close. It was not built.
Instead the fold stamps each attempt with the last control operation before it. The backlog withdraws the task until that is confirmed.
The acceptance of an update is a barrier too, although a worker writes it. Otherwise the handler's activity could run, the acceptance could roll back,
and the validator could reject the update on the winner.

**A refused start of an unknown workflow gets `UNAVAILABLE`.** The design exempted starts. `startIsNotRefusedForAClosedRunThatTheTailCanHaveDeleted` shows why only accepted ones can be:
the tail can hold a deletion and the first attempt. `ALREADY_EXISTS` without a claim is then false, and with a claim it rolls back any other stranded start.

**A request that names a closed run is refused at once**, although its workflow ID is unknown. No tail can reopen a run whose close its site had.
The first version required that of only one tail. After two failovers, a signal in the older tail reopened a run for which it had been refused.

## Cost

`anabranch time-operations --samples 200` with the Java SDK, three sites of three nodes 40 ms apart, on an idle 32-core machine. Three alternating runs, p99 in ms.
Each operation follows its workflow's start by a few milliseconds, so it pays both round trips. The virtual cores waited 1 to 9 s per run.

| | 0.3.0 | 9f98da7b |
| --- | --- | --- |
| Start | 13.1-16.1 | 15.0-15.7 |
| Signal | 9.2-9.5 | 9.3-11.5 |
| A workflow of one activity | 35.9-40.3 | 36.7-38.6 |
| Update | 22.4-27.8 | 96.9-100.8 |
| Cancellation | 8.9-16.5 | 84.9-88.7 |
| Termination | 6.6-7.6 | 83.2-84.6 |

## Wrong guesses

- A simulator test at 40 ms measured 95 ms for every operation, which looked like a second round trip in the pipeline. It measured the same at 150 ms.
  The simulator's links kept the delay of their first frame, so every test that set a round trip after the start had run at the default of 80 ms.
- `TERMINATE_EXISTING` was first treated as a stop. A stop that finds no open run turns `NOT_FOUND` into success, which would have given an aborted update-with-start an empty response.

## The main number

The command of `cold` with 6 cores and 15,000 workflows, three alternating runs on an idle 32-core machine, for all changes up to e525f6ec. Every result was checked.

| | Steps/s per core at a p99 of 50 ms | Wait of the virtual cores, s |
| --- | --- | --- |
| 0.3.0 | 250, 356, 394 | 23, 9, 76 |
| e525f6ec | 436, 291, 356 | 7, 17, 3 |

The medians are equal. The spread would hide a change of a quarter.
