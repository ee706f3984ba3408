# A salvaged failure ended the winner's own attempt, whose effect nothing compensated (g-5)

**Found by:** An independent tester (a model), in the review of the fix of leads-1.

**Cause:** A lost failure ended a running attempt if a later lost step existed. That compensation was salvaged too, although
it preceded the attempt.

**Fix:** An attempt that the winner has started decides itself.

**Test:** `SalvageTest.lostFailureDoesNotEndAnAttemptOfTheWinner`.

**Cost:** If that attempt succeeds, the winner does not learn of a lost compensation of an earlier step.
