# ac-1: `rollback deliver-signal` ran saved steps again

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Three parallel activities completed, and the run was terminated before a worker took the next workflow task. The delivery of a late signal reopened
  the run, which dispatched two of them again. A child's start and a cancellation were lost in the same way.
- **Cause.** The reset cut the history at the last workflow task, and reapplied only signals, updates and overrides. If that task never completed, the outcomes after it
  belong to earlier commands.
- **Fix.** If the last task did not complete, the new run also copies the history up to the last event that is not reapplied.
- **Test.** `LateSignalDeliveryTest`.
- **Cost.** Those events count towards the 16 MiB that a reset can copy.
