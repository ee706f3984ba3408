# The wait for a losing tail stalled workflows on a thin link

- **Found by** an independent tester (a model), on real processes. These were regressions of the waits for [a losing tail](signal-overtakes-a-step.md) and [its signals](arriving-tail-forked-without-an-input.md), before any release.

| Symptom | Cause | Fix | Afterwards |
| --- | --- | --- | --- |
| At 4 Mbit/s, short tails waited 49 to 69 s for those of 30 other workflows. Timers of 3 s stopped for up to 52 s | Every forked workflow now fetches its rest. 16 pages of 1 MiB shared the link, timed out after 5 s, and were sent again | A page has 64 KiB, and its call 30 s | 16 s, against 12 s without those waits. Timers stop for up to 8 s |
| The held timer became due, which released all signals ahead of their steps. 8 of 8 orders hung | A signal does not wait beyond a deadline, although that deadline was waiting for the signal | Such a deadline no longer ends the hold, and waits for it even after the tail's end | 8 of 8 complete |
| A workflow with over 8 MiB of lost results was fetched again and again. Its partition's tail took 102 s instead of 37 s | No page is stored until salvage frees bytes, and salvage waited for the fetch | It uses what it has | The workflow ends after 9 s |

Each figure is one run of the tester's script on a busy machine.

- **A wrong first version** ignored every deadline while a tail was arriving. `SignalOrderTest.heldSignalPrecedesATimerOfTheWinner` failed, because a timer was 4 s late after a tail of milliseconds.
- **Not built.** Fetching only for a workflow with a due deadline or a waiting activity would end the duplicate traffic. The others would then need an event when their last transition arrives, and all re-injection would move to the tail's end.
- **Tests.** `ThinLinkTailTest` has the first two rows, and both failed before. The third has no test.
- **Cost.** A fetch of 1 MiB takes 16 round trips. A short tail still waits behind one page of each workflow that asked before it. The timers of a workflow wait for its own fetch: 43 s for 640 KB, beside 29 others on that link.

## A fourth fault, from a further tester (a model)

With over 8 MiB of lost results, the wait for the next page used up a signal's hold of 10 s. Five of five workflows hung. The hold now starts again while the workflow awaits its tail. That has no test of its own.

## The large rollback did not finish

- **Found by** the benchmark `stranded-storm --nodes 1 --scale 1 --load 5`. The scenario of the CI is too small to show it.
- **Symptom.** 208af0e3 reconciled in 72, 118 and 64 s. In three alternating runs, 40f48714 had not finished after 180 s, with about 65,000 workflows left and 1.6 times the CPU time. The second pair ran on a contended host.
- **Cause,** from the code. Each of 100,000 forked workflows fetched its rest, 16 at a time. Each waiting one also queued a pass every second, and a long queue of passes stops the tail's own transfer.

| Option | Result |
| --- | --- |
| Wait only with a pending activity whose outcome has arrived | 90 s on a busy machine. `RandomSignalOrderTest` fails in many seeds, also for one workflow |
| The others wait for the log, and fetch nothing | At least six cases of `PartialTailTest` and `SalvageByInputTest` fail, because a workflow then waits for its partition's tail. Not measured |
| The first option, but only once 64 workflows of a partition wait. The repeated passes are spaced by 10 ms | Chosen. The tests of order pass unchanged, and one run on an idle machine took 63 s, with a longest live step of 73 ms |

- **What remains.** The bound narrows the fix: in a large rollback, a signal at the end of a part can get a task without a later input that shared it. No expected failure shows that order.
  `ThinLinkTailTest.largeRollbackUsesTheFirstPartsWithoutFetchingTheRest` shows the bound. Fetching many workflows' tails in one call would remove it.
