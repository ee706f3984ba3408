# A cancellation that named a rolled-back run was acknowledged and had no effect

**Found by:** An independent tester (a model), in two cases of a record of requests.

**Cause:** A run whose start rolled back reads as terminated, and the cancellation of a closed run succeeds. But the client had that run ID from a reset or
a signal-with-start, and the chain was open in another run.

**Fix:** Such a cancellation goes to the current run if that has the same chain or start request, as a cancellation that rolled back with the run already did.
A signal, update or termination that names the run gets `NOT_FOUND`, and so does a workflow's cancellation.

**Test:** `LostRunCancelTest`.

**Cost:** None.
