# Salvage gave an activity the result of another task queue (q-9)

**Found by:** An independent tester (a model). Each branch booked a shipment on the queue of another carrier, and the winner got the lost carrier's booking.

**Cause:** The step key hashed only types and inputs.

**Fix:** The key of an activity outside its run's task queue includes that queue, and so do all later keys of the run. A flag on the Scheduled event's record says so, because
the key is part of the fold: stored states and receipts of earlier releases must keep theirs.

**Test:** `SalvageTest.salvagesAStepAndItsSuccessorsOnlyOnTheSameTaskQueue`.

**Cost:** A step on a queue with a generated name runs again if the names differ.
