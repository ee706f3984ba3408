# A retried start made its stranded cancellation or termination dropped (leads-10)

**Found by:** An independent tester (a model), leads. A canceled standalone activity was dispatched, and a terminated
workflow ran.

**Cause:** The retry of a stranded start gets another run ID, and a receipt named its chain only by the first run ID.

**Fix:** A receipt also names the request that started the chain, and either identifies it.

**Test:** `ReinjectionTest.retriedStartGetsTheCancelAndTerminationOfItsFirstAttempt`.

**Cost:** One request ID in the receipt of each cancellation, termination, update and override. Receipts of earlier releases
lack it.
