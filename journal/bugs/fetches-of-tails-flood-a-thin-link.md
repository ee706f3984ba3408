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
