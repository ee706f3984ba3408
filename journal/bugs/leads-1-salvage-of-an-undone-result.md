# Salvage gave a saga a reservation that the losing branch had released (leads-1, g-6)

**Found by:** An independent tester (a model), leads. The reservation was salvaged, the declined charge ran again and
succeeded, and the order shipped without a reservation.

**Cause:** Only completions were salvaged, each by itself. The winner followed the losing branch up to its first failure, and
never reached the compensation.

**Fix:** Failures and timeouts are salvaged too, and the outcomes of parallel steps in their order. A run that has salvaged a
step dispatches nothing while the rest of the tail is arriving.

**Test:** `SalvageTest`, and `SalvageByInputTest.unmarkedStepThatFollowsASalvagedOneWaitsForTheRestOfAStrandedTail`.

**Cost:** After a salvaged step, activities wait for the end of the tail (see [K11](k11-wait-for-a-tail.md)).

**Failed attempt:** 9d85af32 salvaged nothing of a run if a local activity lay between two lost steps, or a timer did and the winner
had a new input. The server cannot tell a compensation from any other later step, so an ordinary "charge, sleep, ship" charged
twice, also at the site that had saved the result (g-6, found by an independent tester, a model). That breaks promise 1, and is reverted.

**Also fixed:** A lost failure ended the backoff after an attempt of the winner had timed out, and the lost compensation, which preceded
that attempt, was then salvaged (a lead of the same tester; `SalvageTest.lostFailureDoesNotEndTheBackoffAfterAnAttemptOfTheWinner`).

## Why the rest has no fix

The rest is a compensation that a signal, a timer or a local activity selected. Take two workflows. In both, the losing branch has
step A, a timer and step B, and the winner has scheduled A and has a new signal.

| | A | B | After A and the signal | The right outcome |
| --- | --- | --- | --- | --- |
| 1 | charge | send a reminder | ship | A is salvaged: promise 1, and g-6 |
| 2 | reserve | release | ship | A runs again |

Apart from opaque names and payloads, the server has the same records and gets the same commands in both, also after the paths have
diverged. So any rule treats them alike:

| Rule | Result |
| --- | --- |
| Salvage A | 2 ships without a reservation |
| Dispatch A, at once or by a reset after the divergence | 1 charges twice, at a site that holds the result |
| Stop the run at the divergence | Every workflow that a signal steers waits for an operator after a failover |
| Replay the lost timer before the signal | The signal is acknowledged and can be in the history already, whose order promise 2 fixes |

Workflow 2 goes wrong without any salvage too: if A was replicated and only B is stranded, the winner ships before any live site
knows of B. Only a wait before B prevents that. Multi-site durability is that wait, and it needs the one fact that the server lacks: which
types are compensations. For all steps it would end the asynchronous replication that the design requires.

Dispatching A again would not even help a workflow that follows the manual: the repeated reservation has the idempotency key of the released one.

`SalvageTest` has both cases with one helper method. That of workflow 2 stays an expected failure.

The argument does not cover one narrow variant: the signal is itself lost, and followed the compensation. Re-injection could hold it
until the winner has run the timer and salvaged B. That was designed and not built. The server cannot tell whether the winner is still
on its way to B, so the held signal would make another workflow's own timeout fire, or arrive after its close.

## Earlier formats

A failure that was written before format version 3 has no step key. A rebuild [derives it](ac-4-step-of-an-earlier-format-not-salvaged.md).

## A further attempt

Two more rules were examined. The first is built, for another bug.

| Rule | Result |
| --- | --- |
| A re-injected signal [waits for the lost steps before it](signal-overtakes-a-step.md) | It covers the narrow variant above if no timer lies between the step and its compensation, as after a failed charge. With a timer it does not apply |
| Fire an overdue timer before any new signal, so that the winner reaches the compensation | Not built. Both events reach one workflow task, and workflow code that finds its condition true ships anyway. Separating them would delay an acknowledged signal until a worker has run, also for workflow 1. A timer that the winner starts again is not overdue |

The two workflows above still give the server equal records, so the expected failure stays.
