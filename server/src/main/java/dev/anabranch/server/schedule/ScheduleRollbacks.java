package dev.anabranch.server.schedule;

import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_RUNNING;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL;

import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.child.ChildModes;
import dev.anabranch.engine.child.Orphans;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.job.ScheduleProgress;
import dev.anabranch.protocol.job.ScheduledAction;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ChildOrphaned;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a schedule's overlap policy through forced failovers. A schedule and its workflows are in
 * different partitions, so either side of a start can be stranded.
 *
 * <p>If the schedule's side is lost, the workflow is an orphan, and is suspended until the schedule
 * starts or skips its action. If the workflow's side is missing, the start is repeated, so that the
 * stranded run loses. An action that allows any overlap does not need the repetition.
 */
record ScheduleRollbacks(Decision decision, ScheduleEditor schedule) {
  /** Starts the running workflow again if it was not found and no second site has stored it. */
  void repeatStrandedStart(ClosedWorkflow closed, WorkflowState stateBeforeLookup) {
    ScheduleProgress.Builder progress = schedule.getProgress();
    if (closed.isMissing()
        && !progress.getRunningAction().getWasClosedAtStart()
        && progress.getInfo().getRunningWorkflowsList().contains(closed.execution())
        && hasUnconfirmedStart(schedule, stateBeforeLookup)) {
      ScheduleActions.revertStart(schedule, closed.execution());
    }
  }

  /** Returns whether no second site is known to have stored the running workflow. */
  private static boolean hasUnconfirmedStart(ScheduleEditor schedule, WorkflowState state) {
    String requestId = schedule.getStartRequestId(schedule.getProgress().getRunningAction());
    return ChildModes.findUnconfirmedCommand(state, requestId) != null;
  }

  /**
   * Once no workflow runs, waits for or stops each of the {@code reopened} ones in turn. The record
   * of their close has survived a failover, and the close itself has not.
   */
  void trackReopenedWorkflows(List<WorkflowExecution> reopened) {
    ScheduleProgress.Builder progress = schedule.getProgress();
    if (reopened.isEmpty()) {
      progress.setReopeningCheckVersion(decision.getFailoverVersion());
    } else if (progress.getInfo().getRunningWorkflowsCount() == 0
        && progress.getStartingActionsCount() == 0) {
      ScheduleActions.revertClose(schedule, reopened.getFirst());
    }
  }

  /**
   * Buffers the action of each orphan whose trigger or backfill was rolled back under format
   * version 2, unless its client has repeated the request. Also buffers a missed time under {@code
   * AllowAll}.
   */
  void bufferOrphanedActions() {
    for (ChildOrphaned orphan : decision.getState().getOrphanedChildrenList()) {
      ScheduledAction action = parseAction(orphan);
      String requestId = action.getManualRequestId();
      if (!requestId.isEmpty()
          && !action.getHasEditInput()
          && !schedule.hasRequest(requestId)
          && matchesDefinition(orphan)
          && !ScheduleActions.isPending(schedule, action)) {
        schedule.bufferAction(
            action.getNominalTimeMillis(),
            action.getDueTimeMillis(),
            ScheduleActions.getDelayedPolicy(
                schedule, action.getOverlapPolicy(), action.getDueTimeMillis()),
            requestId);
      } else if (isMissedTime(action) && matchesDefinition(orphan)) {
        schedule.bufferAction(
            action.getNominalTimeMillis(),
            action.getDueTimeMillis(),
            action.getOverlapPolicy(),
            "");
      }
    }
  }

  /** Returns whether this branch has passed a regular time that its definition lets start. */
  private boolean isMissedTime(ScheduledAction action) {
    long nominalTimeMillis = action.getNominalTimeMillis();
    return action.getManualRequestId().isEmpty()
        && action.getOverlapPolicy() == SCHEDULE_OVERLAP_POLICY_ALLOW_ALL
        && schedule.getDefinition().getSchedule().getPolicies().getOverlapPolicy()
            == SCHEDULE_OVERLAP_POLICY_ALLOW_ALL
        && schedule.isEnabled()
        && !ScheduleActions.isPending(schedule, action)
        && schedule.getTimes().getNextTime(nominalTimeMillis - 1) == nominalTimeMillis;
  }

  /** Counts and adopts each orphan that has run to its end, whatever the overlap policy says. */
  void adoptFinishedOrphans(OrphanStates orphans) {
    for (ChildOrphaned orphan : decision.getState().getOrphanedChildrenList()) {
      ScheduledAction action = parseAction(orphan);
      Optional<ClosedWorkflow> finished = orphans.findFinished(orphan.getMessageId());
      if (finished.isPresent()
          && (ScheduleActions.isBuffered(schedule, action)
              || !ScheduleActions.isPending(schedule, action))) {
        ScheduleActions.recordClosedOrphan(decision, schedule, action, finished.get());
        ChildModes.sendAdoption(decision, orphan.getWorkflowId(), orphan.getMessageId());
      }
    }
  }

  /**
   * Call it before a re-injected deletion, which would terminate them. They started before it, and
   * a deletion does not affect started workflows.
   */
  void adoptPendingOrphans() {
    for (ChildOrphaned orphan : decision.getState().getOrphanedChildrenList()) {
      if (ScheduleActions.isPending(schedule, parseAction(orphan))) {
        ChildModes.sendAdoption(decision, orphan.getWorkflowId(), orphan.getMessageId());
      }
    }
  }

  /**
   * Call it before an update changes the workflow ID. An action whose workflow can exist already
   * keeps its ID, so that it does not run twice.
   */
  void pinWorkflowIds() {
    ScheduleProgress.Builder progress = schedule.getProgress();
    for (ScheduledAction.Builder action : progress.getStartingActionsBuilderList()) {
      action.setWorkflowId(getWorkflowId(action.build()));
    }
    for (ScheduledAction.Builder action : progress.getBufferedActionsBuilderList()) {
      ChildOrphaned orphan =
          Orphans.findOrphan(decision.getState(), schedule.getStartRequestId(action.build()));
      if (orphan != null && matchesDefinition(orphan)) {
        action.setWorkflowId(orphan.getWorkflowId());
      }
    }
  }

  /** Records that the starting actions will start. */
  void recordInitiations(OrphanStates orphans) {
    for (ScheduledAction.Builder action : schedule.getProgress().getStartingActionsBuilderList()) {
      String requestId = schedule.getStartRequestId(action.build());
      ChildOrphaned orphan = Orphans.findOrphan(decision.getState(), requestId);
      if (orphan == null) {
        recordInitiation(action.build(), requestId);
      } else if (!orphans.isOpen(requestId) && matchesDefinition(orphan)) {
        // The start can create a run that is not suspended, so the adoption must precede it.
        action.setAdoptsOrphan(true);
        ChildModes.sendAdoption(decision, orphan.getWorkflowId(), requestId);
      }
    }
  }

  /**
   * The record is an input that a winning branch learns of, except for an action that allows any
   * overlap under format version 2.
   */
  private void recordInitiation(ScheduledAction plannedAction, String requestId) {
    ScheduledAction action =
        plannedAction.toBuilder()
            .setHasEditInput(!plannedAction.getManualRequestId().isEmpty())
            .build();
    HistoryEvent.Builder event =
        decision.createEvent(EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED);
    event
        .getStartChildWorkflowExecutionInitiatedEventAttributesBuilder()
        .setWorkflowId(getWorkflowId(action))
        .setParentClosePolicy(PARENT_CLOSE_POLICY_ABANDON);
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setUndeliveredEvent(event)
            .setInput(
                Orphans.createInitiationReceipt(decision.getRun(), requestId)
                    .setScheduledAction(action.toByteString())));
  }

  /**
   * Adopts the started workflow if it is an orphan. In any case the command stays in the outbox
   * until a second site stores the workflow.
   */
  void confirmStart(ScheduledAction action, WorkflowExecution execution) {
    String requestId = schedule.getStartRequestId(action);
    Orphans.terminateOrphans(
        decision,
        orphan ->
            orphan.getMessageId().equals(requestId)
                && !orphan.getWorkflowId().equals(execution.getWorkflowId()));
    if (action.getAdoptsOrphan()) {
      ChildModes.sendAdoption(decision, execution.getWorkflowId(), requestId);
    } else if (action.getOverlapPolicy() != SCHEDULE_OVERLAP_POLICY_ALLOW_ALL
        || Orphans.findOrphan(decision.getState(), requestId) != null) {
      ChildModes.sendCommand(decision, execution.getWorkflowId(), requestId, CHILD_MODE_RUNNING);
    }
  }

  /**
   * Terminates each orphan whose action this branch will not start, once it is known not to have
   * finished.
   */
  void terminateSkippedOrphans(OrphanStates orphans) {
    Orphans.terminateOrphans(
        decision,
        orphan ->
            orphans.isKnown(orphan.getMessageId())
                && (!matchesDefinition(orphan)
                    || !ScheduleActions.isPending(schedule, parseAction(orphan))));
  }

  private boolean matchesDefinition(ChildOrphaned orphan) {
    ScheduledAction action = parseAction(orphan);
    return orphan.getMessageId().equals(schedule.getStartRequestId(action))
        && orphan
            .getWorkflowId()
            .equals(getWorkflowId(ScheduleActions.getStoredAction(schedule, action)));
  }

  private String getWorkflowId(ScheduledAction action) {
    return ScheduledWorkflows.createStartRequest(schedule, action).getWorkflowId();
  }

  static ScheduledAction parseAction(ChildOrphaned orphan) {
    return StoredRows.parseRow(ScheduledAction.parser(), orphan.getScheduledAction().toByteArray());
  }
}
