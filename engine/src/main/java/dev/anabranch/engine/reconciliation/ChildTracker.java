package dev.anabranch.engine.reconciliation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.job.ScheduledAction;
import dev.anabranch.protocol.reconciliation.StartedChild;
import dev.anabranch.protocol.transition.ChildMode;
import dev.anabranch.protocol.transition.ChildOrphaned;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.ScheduleActionStarted;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.common.v1.WorkflowExecution;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Collects the branches of one history tree on which each child was started or adopted. */
final class ChildTracker {
  private static final int MAX_WINNING_CHILD_COUNT = 10_000;

  private final HistoryTree tree;
  private final Branch winner;
  private final Map<ChildKey, TrackedChild> children = new LinkedHashMap<>();
  private final Map<InitiatedEvent, TrackedChild> childrenByEvent = new HashMap<>();
  private int winningChildCount;

  private record InitiatedEvent(String childWorkflowId, long eventId) {}

  /** A schedule that is updated can use one start ID for two workflow IDs. */
  private record ChildKey(String workflowId, String startId) {}

  /**
   * @param orphaningIds the transitions that record the child as an orphan
   * @param terminationIds the transitions that command its termination
   * @param refusalIds the transitions that record the failure of its start
   */
  private record TrackedChild(
      StartedChild.Builder report,
      List<TransitionId> occurrenceIds,
      List<TransitionId> orphaningIds,
      List<TransitionId> terminationIds,
      List<TransitionId> refusalIds) {}

  ChildTracker(HistoryTree tree) {
    this.tree = tree;
    this.winner = tree.getWinningBranch();
  }

  static boolean isInitiation(TransitionRecord record) {
    return record.hasScheduleActionStarted() || isInitiationInput(record);
  }

  private static boolean isInitiationInput(TransitionRecord record) {
    return record.hasInput()
        && record.getInput().getDisposition() == InputDisposition.INPUT_DISPOSITION_DELIVERED
        && Transitions.getEvent(record).hasStartChildWorkflowExecutionInitiatedEventAttributes();
  }

  /** Adds a record of {@code transition}. Transitions are added by ascending ID. */
  void addRecord(Transition transition, TransitionRecord record) {
    TransitionId id = transition.getId();
    if (isInitiationInput(record)) {
      var initiation =
          Transitions.getEvent(record).getStartChildWorkflowExecutionInitiatedEventAttributes();
      ChildKey key =
          new ChildKey(initiation.getWorkflowId(), record.getInput().getChildMessageId());
      addInitiation(transition, key, record.getInput().getScheduledAction());
      findChild(key.workflowId(), key.startId())
          .ifPresent(
              child ->
                  childrenByEvent.put(
                      new InitiatedEvent(key.workflowId(), record.getEvent().getEventId()), child));
    } else if (record.hasScheduleActionStarted()) {
      ScheduleActionStarted start = record.getScheduleActionStarted();
      ChildKey key = new ChildKey(start.getWorkflowId(), start.getRequestId());
      addInitiation(transition, key, start.getScheduledAction());
    } else if (record.hasChildReplaced()) {
      String startId = record.getChildReplaced().getMessageId();
      children.values().stream()
          .filter(child -> child.report().getStartId().equals(startId))
          .forEach(child -> revokeAdoption(child, id));
    } else if (record.hasChildOrphaned()) {
      ChildOrphaned orphan = record.getChildOrphaned();
      findChild(orphan.getWorkflowId(), orphan.getMessageId())
          .ifPresent(child -> child.orphaningIds().add(id));
    } else if (record.hasMessageEnqueued()) {
      WorkflowMessage message = record.getMessageEnqueued();
      String startId = message.hasChildStart() ? message.getId() : message.getChildMessageId();
      findChild(message.getTarget().getWorkflowId(), startId)
          .ifPresent(child -> addMessage(child, id, message));
    } else if (record.getEvent().hasChildWorkflowExecutionStartedEventAttributes()) {
      WorkflowExecution firstRun =
          record
              .getEvent()
              .getChildWorkflowExecutionStartedEventAttributes()
              .getWorkflowExecution();
      findChild(firstRun.getWorkflowId(), firstRun.getRunId())
          .ifPresent(child -> child.report().setAcknowledged(true));
    } else if (record.getEvent().hasStartChildWorkflowExecutionFailedEventAttributes()) {
      var failure = record.getEvent().getStartChildWorkflowExecutionFailedEventAttributes();
      TrackedChild child =
          childrenByEvent.remove(
              new InitiatedEvent(failure.getWorkflowId(), failure.getInitiatedEventId()));
      if (child != null) {
        child.refusalIds().add(id);
      }
    }
  }

  /** Returns the children in the order of their initiations, lost ones first. */
  List<StartedChild> listChildren() {
    return children.values().stream()
        .map(
            child ->
                child
                    .report()
                    .setRefused(child.refusalIds().size() >= child.occurrenceIds().size())
                    .setOccurrences(StepOrigin.createOccurrences(tree, child.occurrenceIds()))
                    .build())
        .sorted(Comparator.comparing(child -> child.getOccurrences().getWinning()))
        .toList();
  }

  boolean isTruncated() {
    return winningChildCount > MAX_WINNING_CHILD_COUNT;
  }

  /** A child that the branch of {@code id} replaces belongs only to the others that started it. */
  private void revokeAdoption(TrackedChild child, TransitionId id) {
    Branch path = tree.getBranch(id);
    if (!child.occurrenceIds().stream().allMatch(path::contains)) {
      child.occurrenceIds().removeIf(path::contains);
    }
  }

  private void addInitiation(Transition transition, ChildKey key, ByteString scheduledAction) {
    TransitionId id = transition.getId();
    TrackedChild child = children.get(key);
    if (child == null) {
      if (winner.contains(id) && ++winningChildCount > MAX_WINNING_CHILD_COUNT) {
        return;
      }
      StartedChild.Builder report =
          StartedChild.newBuilder()
              .setWorkflowId(key.workflowId())
              .setStartId(key.startId())
              .setInitiationTimeMillis(transition.getTimestampMillis())
              .setNominalTimeMillis(getNominalTimeMillis(scheduledAction));
      child =
          new TrackedChild(
              report, new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
      children.put(key, child);
    }
    child.occurrenceIds().add(id);
  }

  /** An adoption has no receipt. A parent repeats the start, and a schedule resumes the orphan. */
  private void addMessage(TrackedChild child, TransitionId id, WorkflowMessage message) {
    if (!message.hasChildStart() && !message.hasChildModeCommand()) {
      return;
    }
    Branch path = tree.getBranch(id);
    ChildMode mode = message.getChildModeCommand().getMode();
    if (message.hasChildModeCommand() && mode == ChildMode.CHILD_MODE_RUNNING) {
      child.report().setAcknowledged(true);
    }
    if (mode == ChildMode.CHILD_MODE_TERMINATED) {
      child.terminationIds().add(id);
    } else if (mode == ChildMode.CHILD_MODE_RUNNING
        && child.orphaningIds().stream().anyMatch(path::contains)
        && child.terminationIds().stream().noneMatch(path::contains)
        && child.occurrenceIds().stream().noneMatch(path::contains)) {
      child.occurrenceIds().add(id);
    }
  }

  private Optional<TrackedChild> findChild(String workflowId, String startId) {
    return Optional.ofNullable(children.get(new ChildKey(workflowId, startId)));
  }

  /** A trigger that is sent again gets another nominal time, so its time is not compared. */
  private static long getNominalTimeMillis(ByteString scheduledAction) {
    try {
      ScheduledAction action = ScheduledAction.parseFrom(scheduledAction);
      return action.getManualRequestId().isEmpty() ? action.getNominalTimeMillis() : 0;
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("a stored scheduled_action is malformed", exception);
    }
  }
}
