# Seed 3857: the check expected a receipt for a deletion that the winner has

- **Found by** a model, in 100 seeds that restore two sites. The seed fails without its restore too.
- **Symptom.** `SignalDeliveryInvariant` reported that the winning branch lacks the input `delete/RUN_ID`.
- **Cause.** A deletion rolled back, and its retry deleted the same run on the branch that finally won. A third branch recorded the rollback, and lost. The server takes the winner's deletion for that input, which is right:
  the run is deleted. The check knew that the winning retry of a start has no receipt, but not that of a deletion.
- **Change.** `WorkflowTree.getPendingInputIds` omits a deletion only if the winning branch deletes that run. The server is unchanged.
- **Siblings.** CI then failed on seed 85001, for the winning retry of an unpause, whose only trace is a call record. The check now knows that and the retry of a reset, each by its request ID. A termination has a receipt,
  and a change of an activity is named by its own transition, so neither has the gap.
