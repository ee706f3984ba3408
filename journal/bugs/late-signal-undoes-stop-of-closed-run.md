# A signal undid the deletion or cancellation of a closed run

- **Found by** an independent tester (a model), on real processes. The second case was found by the test of the first.
- **Symptom.** After reconciliation, a client deleted or cancelled a closed run. `rollback deliver-signal` then ran the workflow again without `--override-stop`.
  Second case: a stranded signal-with-start started a workflow again whose closed run had been deleted by run ID, with no operator involved.
- **Cause.** A stop that found no open run wrote its marker only during reconciliation. `AnswerCheck` also compared the request's run ID with the current run, which the deletion had just removed.
- **Fix.** A stop that finds no open run reads whether the workflow has a row of a late signal, and then writes the marker without changing its answer. A request that names the deleted last run selects the workflow.
- **Rejected.** A marker for every stop of a closed run would make each such refusal a replicated write.
- **Tests.** In `StrandedLateSignalTest`, `deliveryDoesNotUndoAStopOfTheClosedRunAfterReconciliation` and `strandedSignalWithStartDoesNotUndoTheDeletionOfAClosedRunById` failed before.
- **Cost.** One read of the store for a stop that finds no open run. **Why the random checks missed it.** Not established.
