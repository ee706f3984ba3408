package dev.anabranch.server.partition;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.store.WorkflowRows;
import io.temporal.api.update.v1.Request;
import org.jspecify.annotations.Nullable;

/**
 * Finds the retry of an update that its own chain did not get. A retry without a run ID goes to
 * whichever chain is open, under another input ID, before or after the re-injection. Blocking.
 */
public final class RetriedUpdates {
  private RetriedUpdates() {}

  /**
   * Returns whether {@code winner} has accepted an update with the ID, name and arguments of {@code
   * input}, in any chain, under a later failover version than the one that first accepted it.
   */
  public static boolean hasAcceptedRetry(WorkflowRows rows, Branch winner, WorkflowInput input) {
    InputReceipt receipt = input.getReceipt();
    return hasAcceptedRetry(
        rows,
        winner,
        receipt.getInputId(),
        receipt.getOriginId(),
        Updates.findRequest(input.getEvent()));
  }

  /** Once a purge has freed either request, the update ID alone decides. */
  public static boolean hasAcceptedRetry(
      WorkflowRows rows,
      Branch winner,
      String inputId,
      TransitionId originId,
      @Nullable Request request) {
    if (!inputId.startsWith(InputIds.UPDATE_PREFIX)) {
      return false;
    }
    String updateId = inputId.substring(inputId.indexOf('/', InputIds.UPDATE_PREFIX.length()) + 1);
    for (String prefix : rows.listInputIdPrefixes(InputIds.UPDATE_PREFIX)) {
      InputOccurrence last =
          InputLookup.selectOccurrence(rows.readInputOccurrences(prefix + updateId), winner);
      if (last != null
          && last.getDisposition() == InputDisposition.INPUT_DISPOSITION_DELIVERED
          && last.getTransitionId().getFailoverVersion() > originId.getFailoverVersion()
          && isRetry(rows, last, updateId, originId, request)) {
        return true;
      }
    }
    return false;
  }

  /** The copy of another update of the same version is no retry. */
  private static boolean isRetry(
      WorkflowRows rows,
      InputOccurrence occurrence,
      String updateId,
      TransitionId originId,
      @Nullable Request expected) {
    Transition transition = rows.findTransition(occurrence.getTransitionId());
    if (transition == null) {
      return !occurrence.getReinjected();
    }
    return Transitions.getInputs(transition).stream()
        .filter(
            input ->
                input.getReceipt().getOriginId().getFailoverVersion()
                    > originId.getFailoverVersion())
        .map(input -> Updates.findRequest(input.getEvent()))
        .anyMatch(
            request ->
                request != null
                    && request.getMeta().getUpdateId().equals(updateId)
                    && (expected == null || hasSameInput(request, expected)));
  }

  /** Headers are ignored, because each attempt can carry its own trace context. */
  private static boolean hasSameInput(Request first, Request second) {
    return first.getInput().getName().equals(second.getInput().getName())
        && first.getInput().getArgs().equals(second.getInput().getArgs());
  }
}
