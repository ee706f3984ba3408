# Salvage gave a saga a reservation that the losing branch had released (leads-1)

**Found by:** An independent tester (a model), leads. The reservation was salvaged, the declined charge ran again and
succeeded, and the order shipped without a reservation.

**Cause:** Only completions were salvaged, each by itself. The winner followed the losing branch up to its first failure, and
never reached the compensation.

**Fix:** Failures and timeouts are salvaged too, and the outcomes of parallel steps in their order. A run that has salvaged a
step dispatches nothing while the rest of the tail is arriving. If the losing branch chose a later step after a local
activity, or after a timer while the winner has a new input, the winner can take another path: none of that run's remaining
outcomes is then salvaged. `SavedStepInvariant` has the exception for the timer.

**Test:** `SalvageTest`.

**Cost:** Steps repeat in those two cases, and are reported. After a salvaged step, activities wait for the end of the tail,
for at most 5 minutes each. Failures are salvaged from format version 3 on. Not covered: a compensation that arrives after
the winner has used the result, if no failure led to it; an input that arrives after the salvage and precedes the repeated
timer; and a result that was replicated while its compensation was stranded, which needs no salvage.
