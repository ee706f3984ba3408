# clients-3: a reset to a task of a pause created a run that no worker could replay

- **Found by** two independent testers (models), clients and reports.
- **Symptom.** The new run was paused, and had a `WorkflowTaskFailed` without a `WorkflowTaskStarted`. SDKs failed every task of it.
- **Cause.** The run copied the `Paused` event. `ResetHandler.failInheritedTask` ignored that a paused run starts no task. The delivery of a late signal and batch resets share that code.
- **Fix.** `ResetHandler.beginRun` ends a copied pause with an `Unpaused` event, and refuses to commit a failure of a task that has not started.
  A reset of a run that 0.4.0 has corrupted works at the bad event or before it. A later reset point is refused, and the error names the event.
- **Options.** Omitting the `Paused` event would change the IDs of the copied events. Moving a later reset point back in silence would drop events that the caller asked to keep.
- **Tests.** Three cases of `PauseTest`. `FoldPropertyTest` now pauses runs, and requires a `Started` event before each completed or failed task. It fails without the fix.
- **Why the simulator missed it.** No random workload paused a run, and its workers do not check the order of task events.
- **Cost.** One event in such a reset.
