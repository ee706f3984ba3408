package dev.anabranch.engine.state;

import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Views of a transition that need no state. */
public final class Transitions {
  private Transitions() {}

  /** Returns the history events that {@code transition} adds to each run, oldest run first. */
  public static Map<String, List<HistoryEvent>> getEventsByRun(Transition transition) {
    Map<String, List<HistoryEvent>> eventsByRun = new LinkedHashMap<>();
    visitRecords(
        transition,
        (runId, record) -> {
          if (isHistoryRecord(record)) {
            eventsByRun.computeIfAbsent(runId, _ -> new ArrayList<>()).add(getEvent(record));
          }
        });
    return eventsByRun;
  }

  /** Returns the history events that {@code transition} adds to the run {@code runId}. */
  public static List<HistoryEvent> getEvents(Transition transition, String runId) {
    List<HistoryEvent> events = new ArrayList<>();
    visitRecords(
        transition,
        (recordRunId, record) -> {
          if (isHistoryRecord(record) && recordRunId.equals(runId)) {
            events.add(getEvent(record));
          }
        });
    return events;
  }

  /** Returns the inputs that {@code transition} accounts for, in order (R7). */
  public static List<WorkflowInput> getInputs(Transition transition) {
    List<WorkflowInput> inputs = new ArrayList<>();
    for (TransitionRecord record : transition.getRecordsList()) {
      if (record.hasInput()) {
        InputReceipt.Builder receipt = record.getInput().toBuilder();
        if (!receipt.hasOriginId()) {
          receipt.setOriginId(transition.getId());
        }
        inputs.add(
            WorkflowInput.newBuilder().setReceipt(receipt).setEvent(getEvent(record)).build());
      }
    }
    return inputs;
  }

  public static List<String> getInputIds(Transition transition) {
    List<String> inputIds = new ArrayList<>();
    for (TransitionRecord record : transition.getRecordsList()) {
      if (record.hasInput()) {
        inputIds.add(record.getInput().getInputId());
      }
    }
    return inputIds;
  }

  /** Returns the steps whose results or failures {@code transition} saves, buffered or not. */
  public static List<CompletedStep> getCompletedSteps(Transition transition) {
    List<CompletedStep> steps = new ArrayList<>();
    visitRecords(
        transition,
        (runId, record) -> {
          if (record.hasStep() || record.hasFailedStep()) {
            steps.add(createStep(transition.getId(), runId, record));
          }
        });
    return steps;
  }

  /** {@code record} must have the receipt of a result or a failure. */
  public static CompletedStep createStep(TransitionId id, String runId, TransitionRecord record) {
    CompletedStep.Builder step =
        CompletedStep.newBuilder()
            .setRunId(runId)
            .setFailoverVersion(id.getFailoverVersion())
            .setOriginSequence(id.getOriginSequence());
    if (record.hasStep()) {
      step.setReceipt(record.getStep())
          .setCompletion(getEvent(record).getActivityTaskCompletedEventAttributes());
    } else {
      step.setReceipt(record.getFailedStep()).setFailureEvent(getEvent(record));
    }
    return step.build();
  }

  public static List<String> getDeletedRunIds(Transition transition) {
    List<String> runIds = new ArrayList<>();
    for (TransitionRecord record : transition.getRecordsList()) {
      if (record.hasRunDeleted()) {
        runIds.add(record.getRunDeleted().getRunId());
      }
    }
    return runIds;
  }

  /** Returns the run of the last record that matches {@code filter}, or else the parent's run. */
  public static String findRunId(Transition transition, Predicate<TransitionRecord> filter) {
    List<String> runIds = new ArrayList<>(List.of(transition.getRunId()));
    visitRecords(
        transition,
        (runId, record) -> {
          if (filter.test(record)) {
            runIds.add(runId);
          }
        });
    return runIds.getLast();
  }

  /** Passes each record to {@code visitor}, with the ID of the run that it belongs to. */
  public static void visitRecords(
      Transition transition, BiConsumer<String, TransitionRecord> visitor) {
    String runId = transition.getRunId();
    for (TransitionRecord record : transition.getRecordsList()) {
      if (record.hasRunStarted()) {
        runId = record.getRunStarted().getRunId();
      }
      visitor.accept(runId, record);
    }
  }

  private static boolean isHistoryRecord(TransitionRecord record) {
    return record.hasEvent() || record.hasInheritedEvent();
  }

  /** Returns the event of a record whose kind has one. */
  public static HistoryEvent getEvent(TransitionRecord record) {
    return switch (record.getKindCase()) {
      case EVENT -> record.getEvent();
      case BUFFERED_EVENT -> record.getBufferedEvent();
      case INHERITED_EVENT -> record.getInheritedEvent();
      case UNDELIVERED_EVENT -> record.getUndeliveredEvent();
      case UPDATE_ADMITTED -> Updates.toAdmittedEvent(record.getUpdateAdmitted().getRequest());
      default ->
          throw new IllegalStateException(
              "A record of kind %s has no event".formatted(record.getKindCase()));
    };
  }

  /** Returns {@code transition}, whose parent has been reclaimed, as the root that follows it. */
  public static Transition convertToRoot(Transition transition) {
    return transition.toBuilder()
        .setGcWatermarkId(transition.getParentId())
        .clearParentId()
        .build();
  }

  /**
   * Returns whether {@code transition} is a root, or needs no earlier transition: it starts a run
   * that copies no other, or stops a workflow ID that has no run.
   */
  public static boolean isIndependentStart(Transition transition) {
    if (!transition.hasParentId()) {
      return true;
    }
    for (TransitionRecord record : transition.getRecordsList()) {
      if (!record.hasWorkflowStopped()) {
        return record.hasRunStarted() && record.getRunStarted().getBaseRunId().isEmpty();
      }
    }
    return transition.getRecordsCount() > 0 && transition.getRunId().isEmpty();
  }

  /** Returns the event that {@code record} appends or buffers, or else an empty event. */
  public static HistoryEvent getAddedEvent(TransitionRecord record) {
    return record.hasBufferedEvent() ? record.getBufferedEvent() : record.getEvent();
  }
}
