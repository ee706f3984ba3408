# Salvage gave a saga a reservation that the losing branch had released (leads-1, g-6)

**Found by:** An independent tester (a model), leads. The reservation was salvaged, the declined charge ran again and
succeeded, and the order shipped without a reservation.

**Cause:** Only completions were salvaged, each by itself. The winner followed the losing branch up to its first failure, and
never reached the compensation.

**Fix:** Failures and timeouts are salvaged too, and the outcomes of parallel steps in their order. A run that has salvaged a
step dispatches nothing while the rest of the tail is arriving.

**Test:** `SalvageTest`, and `SalvageByInputTest.unmarkedStepThatFollowsASalvagedOneWaitsForTheRestOfAStrandedTail`.

**Cost:** After a salvaged step, activities wait for the end of the tail, for at most 5 minutes each. Failures are salvaged
from format version 3 on.

**Failed attempt:** 9d85af32 salvaged nothing of a run if a local activity lay between two lost steps, or a timer did and the winner
had a new input. The server cannot tell a compensation from any other later step, so an ordinary "charge, sleep, ship" charged
twice, also at the site that had saved the result (g-6, found by an independent tester, a model). That breaks promise 1, and is reverted.

**Open:** A compensation that a timer, a signal or a local activity selected can still be missed.
`SalvageTest.resultIsNotSalvagedIfANewSignalCanPrecedeItsCompensation` is expected to fail. So can the compensation of a result that was
replicated, which needs no salvage.
