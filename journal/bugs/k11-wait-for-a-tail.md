# The wait for a stranded tail was too short for a slow tail, and endless for a dead source (K11)

**Found by:** Models, from the code: the developer of salvage by input, and a tester in the review of the fix of leads-1.

**Cause:** Each activity waited until it was 5 minutes old. A tail that took longer let the step run again. If the source died in the
middle of its tail, every later activity of the run waited its own 5 minutes until that site returned or was retired.

**Fix:** Activities wait while the partition has received an entry of that log in the last 5 minutes, however old they are. They keep half
of their schedule-to-close timeout.

**Test:** `SalvageByInputTest.stepsStopWaitingForATailWhoseSourceIsDown` and `stepWaitsForATailThatTakesLongerThanTheIdleTimeout`.

**Cost:** A new partition leader starts the 5 minutes again.

## More than 256 marked steps

**Cause:** The state keeps the inputs of the last 256 marked steps, so that no result is used twice. Once all 256 were from after the
failover, any lost result could have been used and forgotten, so none was salvaged.

**Fix:** A salvaged step records the transition that first saved its result, and the state keeps the highest such ID that it has evicted.
Only results up to that ID are refused. The winner's own steps do not raise it, and lost results that are used in their order stay above it.

**Test:** `SalvageTest.salvagesByInputHoweverManyStepsPrecede`.

**Also fixed:** A node of 0.2.0 evicts entries without raising that bound, which was noticed only once its own entries had become the oldest (a tester's
lead from the code; `SalvageTest.resultIsNotUsedAgainAfterAnEarlierReleaseHasEvictedItsEntry`).

**Continued** in [Salvage by input ran a step again](salvage-by-input-after-a-later-result.md).
