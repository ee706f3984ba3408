package dev.anabranch.engine.index;

import dev.anabranch.engine.child.DetachedChildren;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.update.v1.Request;
import java.util.function.BiConsumer;

/**
 * Derives the rows of the request table from a transition alone, so every site writes the same rows
 * for any branch. A row counts while the winning branch contains its transition.
 */
public final class RequestRows {
  private RequestRows() {}

  /** Passes the key and the value of each row of {@code transition} to {@code visitor}. */
  public static void visitRows(Transition transition, BiConsumer<String, InputOccurrence> visitor) {
    for (WorkflowInput input : Transitions.getInputs(transition)) {
      visitor.accept(input.getReceipt().getInputId(), createOccurrence(transition, input));
      Request update = Updates.findRequest(input.getEvent());
      if (update != null && input.getReceipt().getOriginId().equals(transition.getId())) {
        visitor.accept(
            InputIds.forEqualUpdates(update),
            InputOccurrence.newBuilder()
                .setTransitionId(transition.getId())
                .setUpdateReceipt(input.getReceipt())
                .build());
      }
    }
    DetachedChildren.groupChildren(transition)
        .forEach(
            (startId, children) ->
                visitor.accept(
                    InputIds.forDetachedChildren(startId),
                    InputOccurrence.newBuilder()
                        .setTransitionId(transition.getId())
                        .addAllDetachedChildren(children)
                        .build()));
    for (TransitionRecord record : transition.getRecordsList()) {
      if (record.hasCall()) {
        visitor.accept(
            InputIds.forCall(record.getCall().getCallId()),
            InputOccurrence.newBuilder()
                .setTransitionId(transition.getId())
                .setUniqueInVersion(true)
                .setCallResult(record.getCall().getResult())
                .build());
      }
    }
  }

  public static InputOccurrence createOccurrence(Transition transition, WorkflowInput input) {
    boolean isCopy =
        !input.getReceipt().getOriginId().equals(transition.getId())
            || isLateDelivery(transition, input);
    boolean isReset =
        Runs.findIndex(transition.getRecordsList(), TransitionRecord::hasInheritedEvent) >= 0;
    // A signal is accepted only if its branch lacks it, and each version writes one chain.
    boolean isUnique =
        !isCopy && !isReset && input.getEvent().hasWorkflowExecutionSignaledEventAttributes();
    InputOccurrence.Builder occurrence =
        InputOccurrence.newBuilder()
            .setTransitionId(transition.getId())
            .setDisposition(input.getReceipt().getDisposition())
            .setReinjected(isCopy)
            .setReopenedRun(
                isCopy
                    && isReset
                    && input.getReceipt().getDisposition()
                        == InputDisposition.INPUT_DISPOSITION_DELIVERED)
            .setUniqueInVersion(isUnique);
    if (occurrence.getDisposition() == InputDisposition.INPUT_DISPOSITION_DISCARDED
        || occurrence.getDisposition() == InputDisposition.INPUT_DISPOSITION_LATE) {
      occurrence.setRefusedOriginId(input.getReceipt().getOriginId());
    }
    if (input.getReceipt().hasStart() && !isReset) {
      String inputId = input.getReceipt().getInputId();
      occurrence.setRunId(
          Transitions.findRunId(
              transition, record -> record.getInput().getInputId().equals(inputId)));
    }
    return occurrence.build();
  }

  /** Only the delivery of a late signal stores its own transition as the origin. */
  private static boolean isLateDelivery(Transition transition, WorkflowInput input) {
    return Runs.findIndex(
            transition.getRecordsList(),
            record ->
                record.getInput().hasOriginId()
                    && record.getInput().getInputId().equals(input.getReceipt().getInputId()))
        >= 0;
  }
}
