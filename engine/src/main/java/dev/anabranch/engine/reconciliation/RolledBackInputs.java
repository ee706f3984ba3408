package dev.anabranch.engine.reconciliation;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_PROPERTIES_MODIFIED_EXTERNALLY;

import dev.anabranch.engine.run.DeletionHandler;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.transition.ActivityModified;
import dev.anabranch.protocol.transition.Confirmation;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.RunStarted;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds what the winning branch must account for when a transition loses (R7). */
public final class RolledBackInputs {
  private RolledBackInputs() {}

  /** Returns the inputs of {@code transition}, and its control operation if that has no receipt. */
  public static List<WorkflowInput> listInputs(Transition transition) {
    List<WorkflowInput> inputs = new ArrayList<>(Transitions.getInputs(transition));
    WorkflowInput.Builder operation = findOperation(transition);
    if (operation != null) {
      operation.getReceiptBuilder().setOriginId(transition.getId());
      inputs.addFirst(operation.build());
    }
    if (transition.getConfirmation() == Confirmation.CONFIRMATION_AWAITED) {
      inputs.replaceAll(
          input ->
              input.getReceipt().getOriginId().equals(transition.getId())
                  ? input.toBuilder()
                      .setReceipt(input.getReceipt().toBuilder().setAwaitedConfirmation(true))
                      .build()
                  : input);
    }
    return inputs;
  }

  /** Returns the input ID of the control operation of {@code transition}, if it has no receipt. */
  public static Optional<String> findOperationId(Transition transition) {
    return Optional.ofNullable(findOperation(transition))
        .map(input -> input.getReceipt().getInputId());
  }

  private static WorkflowInput.@Nullable Builder findOperation(Transition transition) {
    if (!mayBeOperation(transition)) {
      return null;
    }
    // A reset can change the override. Any other receipt names the cause of the transition.
    if (!Transitions.getInputIds(transition).stream().allMatch(InputIds::isOverride)) {
      return null;
    }
    // Before format version 4, only a termination tells a client's start or deletion from others.
    HistoryEvent termination =
        findEvent(transition, HistoryEvent::hasWorkflowExecutionTerminatedEventAttributes);
    boolean isControl = transition.getConfirmation() != Confirmation.CONFIRMATION_UNSPECIFIED;
    for (TransitionRecord record : transition.getRecordsList()) {
      if (record.hasRunStarted() && record.getRunStarted().getLineage().getRunIndex() == 0) {
        RunStarted run = record.getRunStarted();
        if (!run.getBaseRunId().isEmpty()) {
          return createInput(
              InputIds.forLostReset(run.getRequestId()),
              findResetEvent(transition, run.getRunId()));
        }
        if (isControl || termination.hasWorkflowExecutionTerminatedEventAttributes()) {
          return createInput(
              InputIds.forLostStart(run.getRequestId()),
              findEvent(transition, HistoryEvent::hasWorkflowExecutionStartedEventAttributes));
        }
      }
      Optional<String> pauseId = InputIds.findPauseId(record.getCall().getCallId());
      if (pauseId.isPresent()) {
        return createInput(pauseId.get(), findPauseEvent(transition));
      }
      if (record.hasRunDeleted() && isControl) {
        return createInput(InputIds.forDeletion(record.getRunDeleted().getRunId()), termination);
      }
    }
    return DeletionHandler.beginsDeletion(termination)
        ? createInput(InputIds.forDeletion(transition.getRunId()), termination)
        : findActivityChanges(transition);
  }

  /** Every transition passes here, and those of a step have none of these records. */
  private static boolean mayBeOperation(Transition transition) {
    for (TransitionRecord record : transition.getRecordsList()) {
      if (record.hasRunStarted()
          || record.hasRunDeleted()
          || record.hasActivityModified()
          || InputIds.findPauseId(record.getCall().getCallId()).isPresent()
          || record.getEvent().hasWorkflowExecutionTerminatedEventAttributes()) {
        return true;
      }
    }
    return false;
  }

  private static WorkflowInput.@Nullable Builder findActivityChanges(Transition transition) {
    List<ActivityModified> changes =
        transition.getRecordsList().stream()
            .filter(TransitionRecord::hasActivityModified)
            .map(TransitionRecord::getActivityModified)
            .filter(change -> !isPostponement(change))
            .toList();
    if (changes.isEmpty()) {
      return null;
    }
    WorkflowInput.Builder input =
        createInput(
            InputIds.forActivityChange(transition.getId()),
            HistoryEvent.newBuilder()
                .setEventType(EVENT_TYPE_ACTIVITY_PROPERTIES_MODIFIED_EXTERNALLY)
                .setEventTime(Times.toTimestamp(transition.getTimestampMillis()))
                .build());
    input.getReceiptBuilder().setRunId(transition.getRunId()).addAllActivityChanges(changes);
    return input;
  }

  /** Returns whether {@link SalvageHandler} has written {@code change}, and no operator. */
  private static boolean isPostponement(ActivityModified change) {
    return change.toBuilder()
        .clearScheduledEventId()
        .clearRetryTimeMillis()
        .build()
        .equals(ActivityModified.getDefaultInstance());
  }

  /** Returns the last one, because the transition can also flush buffered ones. */
  private static HistoryEvent findPauseEvent(Transition transition) {
    return transition.getRecordsList().reversed().stream()
        .map(record -> record.hasBufferedEvent() ? record.getBufferedEvent() : record.getEvent())
        .filter(
            event ->
                event.hasWorkflowExecutionPausedEventAttributes()
                    || event.hasWorkflowExecutionUnpausedEventAttributes())
        .findFirst()
        .orElse(HistoryEvent.getDefaultInstance());
  }

  private static HistoryEvent findResetEvent(Transition transition, String newRunId) {
    return findEvent(
        transition,
        event -> event.getWorkflowTaskFailedEventAttributes().getNewRunId().equals(newRunId));
  }

  /** Returns the default instance if {@code transition} appends no such event. */
  private static HistoryEvent findEvent(Transition transition, Predicate<HistoryEvent> filter) {
    for (TransitionRecord record : transition.getRecordsList()) {
      if (filter.test(record.getEvent())) {
        return record.getEvent();
      }
    }
    return HistoryEvent.getDefaultInstance();
  }

  private static WorkflowInput.Builder createInput(String inputId, HistoryEvent event) {
    return WorkflowInput.newBuilder()
        .setReceipt(InputReceipt.newBuilder().setInputId(inputId))
        .setEvent(event);
  }
}
