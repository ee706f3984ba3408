# A start came between a cancellation and its stop marker

**Found by:** Simulator seed 3000132. A stranded signal reopened a run, although a later cancellation of that workflow ID had been acknowledged.

**Cause:** A cancellation that found a closed run wrote its receipt in one transition, and its stop marker in the next. A start was decided between them, so the second step
made the caller's node repeat the request. The repetition found its receipt and an open run, and wrote nothing.

**Fix:** A stop that writes a record during a reconciliation writes its marker in the same transition.

**Test:** `StopMarkerTest.cancellationOfAClosedRunCoversEarlierSignalsAlthoughAStartFollowsAtOnce`. Its case with 2 ms fails without the fix.
