package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.ledger.StoredTransition;

/** Of a client's requests on a losing branch, only a signal is applied to the winning branch. */
final class RolledBackOperationInvariant implements Invariant {
  @Override
  public void observeTransition(StoredTransition transition) {
    for (TransitionRecord record : transition.getRecords()) {
      String inputId = record.getInput().getInputId();
      verify(
          !record.getInput().hasOriginId()
              || record.hasUndeliveredEvent()
              || InputIds.isBetweenWorkflows(inputId)
              || StoredTransition.getRecordedEvent(record)
                  .hasWorkflowExecutionSignaledEventAttributes(),
          "%s re-injects the control operation %s",
          transition,
          inputId);
    }
  }
}
