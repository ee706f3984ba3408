package dev.anabranch.server.schedule;

import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_BUFFER_ALL;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_BUFFER_ONE;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_CANCEL_OTHER;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_TERMINATE_OTHER;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING;

import com.google.common.base.Ascii;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.job.ScheduleProgress;
import dev.anabranch.protocol.job.ScheduledAction;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.schedule.v1.ScheduleActionResult;
import io.temporal.api.schedule.v1.ScheduleInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves a schedule's actions through their states, under its overlap policies.
 *
 * <pre>
 * buffered -> starting -> running -> closed
 *     `-> skipped
 * </pre>
 *
 * <p>At most one workflow counts as running. One that was started with {@code ALLOW_ALL} does not.
 */
final class ScheduleActions {
  private static final int RECENT_ACTION_COUNT = 10;
  private static final int MAX_PAUSE_MESSAGE_LENGTH = 1_000;

  private ScheduleActions() {}

  /**
   * Decides, for each buffered action in order, whether it starts, waits or is skipped.
   *
   * @param awaitsConfirmation true if the running workflow has a close that can roll back
   */
  static void selectStarts(ScheduleEditor schedule, boolean awaitsConfirmation) {
    ScheduleProgress.Builder progress = schedule.getProgress();

    List<ScheduledAction> buffered = List.copyOf(progress.getBufferedActionsList());
    progress.clearBufferedActions();
    boolean isRunning = progress.getInfo().getRunningWorkflowsCount() > 0;
    List<ScheduledAction> starts = new ArrayList<>();
    ScheduledAction exclusiveStart = null;
    for (ScheduledAction action : buffered) {
      if (!isRunning && !canStart(schedule, action)) {
        // Discarded here, so that it does not delay or skip the actions after it.
        continue;
      }
      ScheduleOverlapPolicy policy = action.getOverlapPolicy();
      if (schedule.getActionLimit().withholdsAction(action)) {
        progress.addBufferedActions(action);
      } else if (policy == SCHEDULE_OVERLAP_POLICY_ALLOW_ALL) {
        starts.add(action);
      } else if (!isRunning && (exclusiveStart == null || stopsOtherWorkflow(policy))) {
        exclusiveStart = action;
      } else if (awaitsConfirmation
          || policy == SCHEDULE_OVERLAP_POLICY_BUFFER_ALL
          || stopsOtherWorkflow(policy)
          || (policy == SCHEDULE_OVERLAP_POLICY_BUFFER_ONE
              && progress.getBufferedActionsCount() == 0)) {
        progress.addBufferedActions(action);
      } else {
        progress.getInfoBuilder().setOverlapSkipped(progress.getInfo().getOverlapSkipped() + 1);
      }
    }
    if (exclusiveStart != null) {
      starts.add(exclusiveStart);
    }
    starts.forEach(action -> commitToStart(schedule, action));
  }

  /**
   * Call it once a close is confirmed, or all orphans are known. A time that only this wait has
   * buffered keeps the catch-up window.
   */
  static void dropExpiredActions(ScheduleEditor schedule, long nowMillis) {
    ScheduleProgress.Builder progress = schedule.getProgress();
    int missedCount =
        removeSkippableActions(
            progress,
            action ->
                action.getManualRequestId().isEmpty()
                    && !schedule.isInCatchUpWindow(action.getDueTimeMillis(), nowMillis));
    ScheduleInfo.Builder info = progress.getInfoBuilder();
    info.setMissedCatchupWindow(info.getMissedCatchupWindow() + missedCount);
  }

  /** Records the outcome of a starting action. {@code start} is null if it was refused. */
  static void recordStart(
      ScheduleEditor schedule,
      ScheduledAction action,
      ScheduledWorkflows.@Nullable Start start,
      long nowMillis) {
    ScheduleProgress.Builder progress = schedule.getProgress();
    int index = progress.getStartingActionsList().indexOf(action);
    if (index < 0) {
      return;
    }
    progress.removeStartingActions(index);
    if (start == null) {
      return;
    }
    addResult(schedule, action, start.execution(), WORKFLOW_EXECUTION_STATUS_RUNNING, nowMillis);
    if (action.getOverlapPolicy() != SCHEDULE_OVERLAP_POLICY_ALLOW_ALL) {
      progress.getInfoBuilder().addRunningWorkflows(start.execution());
      progress.setRunningAction(action.toBuilder().setWasClosedAtStart(start.isClosed()));
    }
  }

  /** Counts {@code action}, whose workflow a losing branch has run to its end. */
  static void recordClosedOrphan(
      Decision decision, ScheduleEditor schedule, ScheduledAction action, ClosedWorkflow closed) {
    ScheduleProgress.Builder progress = schedule.getProgress();
    int index = findAction(progress.getBufferedActionsList(), action);
    if (index >= 0) {
      progress.removeBufferedActions(index);
      skipLaterBackfillActions(progress, action);
    }
    schedule.getActionLimit().countAction(action);
    addResult(schedule, action, closed.execution(), closed.status(), decision.getTimeMillis());
    if (action.getOverlapPolicy() != SCHEDULE_OVERLAP_POLICY_ALLOW_ALL) {
      pauseOnFailure(decision, schedule, closed);
    }
  }

  /**
   * The old site skipped the times that it had buffered with {@code started}, while that one ran.
   */
  private static void skipLaterBackfillActions(
      ScheduleProgress.Builder progress, ScheduledAction started) {
    if (started.getManualRequestId().isEmpty()
        || started.getOverlapPolicy() == SCHEDULE_OVERLAP_POLICY_ALLOW_ALL) {
      return;
    }
    int skippedCount =
        removeSkippableActions(
            progress, action -> action.getManualRequestId().equals(started.getManualRequestId()));
    progress
        .getInfoBuilder()
        .setOverlapSkipped(progress.getInfo().getOverlapSkipped() + skippedCount);
  }

  /** Removes the buffered actions under {@code SKIP} that match, and returns their count. */
  private static int removeSkippableActions(
      ScheduleProgress.Builder progress, Predicate<ScheduledAction> condition) {
    List<ScheduledAction> remaining = new ArrayList<>(progress.getBufferedActionsList());
    remaining.removeIf(
        action ->
            action.getOverlapPolicy() == ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP
                && condition.test(action));
    int removedCount = progress.getBufferedActionsCount() - remaining.size();
    progress.clearBufferedActions().addAllBufferedActions(remaining);
    return removedCount;
  }

  private static void addResult(
      ScheduleEditor schedule,
      ScheduledAction action,
      WorkflowExecution execution,
      WorkflowExecutionStatus status,
      long nowMillis) {
    ScheduleInfo.Builder info = schedule.getProgress().getInfoBuilder();
    info.setActionCount(info.getActionCount() + 1)
        .addRecentActionsBuilder()
        .setScheduleTime(Times.toTimestamp(action.getDueTimeMillis()))
        .setActualTime(Times.toTimestamp(nowMillis))
        .setStartWorkflowResult(execution)
        .setStartWorkflowStatus(status);
    if (info.getRecentActionsCount() > RECENT_ACTION_COUNT) {
      info.removeRecentActions(0);
    }
  }

  /** Moves the running action, whose run {@code execution} is stranded, back to starting. */
  static void revertStart(ScheduleEditor schedule, WorkflowExecution execution) {
    ScheduleProgress.Builder progress = schedule.getProgress();
    ScheduleInfo.Builder info = progress.getInfoBuilder();
    List<ScheduleActionResult> otherResults =
        info.getRecentActionsList().stream()
            .filter(result -> !result.getStartWorkflowResult().equals(execution))
            .toList();
    info.clearRunningWorkflows()
        .setActionCount(info.getActionCount() - 1)
        .clearRecentActions()
        .addAllRecentActions(otherResults);
    progress
        .addStartingActions(
            progress.getRunningAction().toBuilder().setWorkflowId(execution.getWorkflowId()))
        .clearRunningAction();
  }

  /** Records that the running workflow has closed. Returns false if that is recorded already. */
  static boolean recordClose(ScheduleEditor schedule, ClosedWorkflow closed) {
    ScheduleProgress.Builder progress = schedule.getProgress();
    if (!progress.getInfo().getRunningWorkflowsList().contains(closed.execution())) {
      return false;
    }
    progress.clearRunningAction().getInfoBuilder().clearRunningWorkflows();
    setStatus(schedule, closed.execution(), closed.status());
    if (closed.result() != null) {
      progress.setLastCompletionResult(closed.result()).clearLastFailure();
    }
    if (closed.failure() != null) {
      progress.setLastFailure(closed.failure());
    }
    return true;
  }

  /** Makes {@code execution}, whose close has rolled back, the running workflow again. */
  static void revertClose(ScheduleEditor schedule, WorkflowExecution execution) {
    schedule.getProgress().getInfoBuilder().addRunningWorkflows(execution);
    setStatus(schedule, execution, WORKFLOW_EXECUTION_STATUS_RUNNING);
  }

  private static void setStatus(
      ScheduleEditor schedule, WorkflowExecution execution, WorkflowExecutionStatus status) {
    for (ScheduleActionResult.Builder action :
        schedule.getProgress().getInfoBuilder().getRecentActionsBuilderList()) {
      if (action.getStartWorkflowResult().equals(execution)) {
        action.setStartWorkflowStatus(status);
      }
    }
  }

  static void pauseOnFailure(Decision decision, ScheduleEditor schedule, ClosedWorkflow closed) {
    if (closed.failure() != null
        && schedule.getDefinition().getSchedule().getPolicies().getPauseOnFailure()
        && !schedule.isPaused()
        && closed.closeTimeMillis() > schedule.getProgress().getReinjectedUnpauseTimeMillis()) {
      schedule.setPaused(
          true,
          "paused due to workflow failure: %s: %s"
              .formatted(
                  closed.execution().getWorkflowId(),
                  Ascii.truncate(closed.failure().getMessage(), MAX_PAUSE_MESSAGE_LENGTH, "...")),
          decision.getContext().transitionId());
    }
  }

  /**
   * Returns the policy of a rolled-back request from {@code requestTimeMillis}. It must not stop
   * the workflow of a later action.
   */
  static ScheduleOverlapPolicy getDelayedPolicy(
      ScheduleEditor schedule, ScheduleOverlapPolicy policy, long requestTimeMillis) {
    ScheduleProgress.Builder progress = schedule.getProgress();
    boolean hasLaterAction =
        Stream.of(
                progress.getBufferedActionsList(),
                progress.getStartingActionsList(),
                List.of(progress.getRunningAction()))
            .flatMap(List::stream)
            .anyMatch(action -> action.getDueTimeMillis() > requestTimeMillis);
    return hasLaterAction && stopsOtherWorkflow(schedule.resolvePolicy(policy))
        ? ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP
        : policy;
  }

  /** Returns whether an action of a trigger or a backfill has yet to start. */
  static boolean hasManualActions(ScheduleEditor schedule) {
    ScheduleProgress.Builder progress = schedule.getProgress();
    return progress.getBackfillsCount() > 0
        || Stream.concat(
                progress.getBufferedActionsList().stream(),
                progress.getStartingActionsList().stream())
            .anyMatch(action -> !action.getManualRequestId().isEmpty());
  }

  /** Returns whether a buffered action that can still start has {@code policy}. */
  static boolean hasBufferedPolicy(ScheduleEditor schedule, ScheduleOverlapPolicy policy) {
    return schedule.getProgress().getBufferedActionsList().stream()
        .filter(action -> !schedule.getActionLimit().withholdsAction(action))
        .anyMatch(action -> action.getOverlapPolicy() == policy && canStart(schedule, action));
  }

  /** Returns whether {@code action} is buffered or starting, or has yet to be buffered. */
  static boolean isPending(ScheduleEditor schedule, ScheduledAction action) {
    ScheduleProgress.Builder progress = schedule.getProgress();
    String manualRequestId = action.getManualRequestId();
    if (isBuffered(schedule, action)
        || findAction(progress.getStartingActionsList(), action) >= 0) {
      return true;
    }
    if (manualRequestId.isEmpty()) {
      long nextTimeMillis = schedule.getTimes().getNextTime(progress.getProcessedThroughMillis());
      return schedule.isEnabled() && nextTimeMillis <= action.getNominalTimeMillis();
    }
    return progress.getBackfillsList().stream()
        .anyMatch(backfill -> backfill.getRequestId().equals(manualRequestId));
  }

  private static boolean stopsOtherWorkflow(ScheduleOverlapPolicy policy) {
    return policy == SCHEDULE_OVERLAP_POLICY_CANCEL_OTHER
        || policy == SCHEDULE_OVERLAP_POLICY_TERMINATE_OTHER;
  }

  static boolean isBuffered(ScheduleEditor schedule, ScheduledAction action) {
    return findAction(schedule.getProgress().getBufferedActionsList(), action) >= 0;
  }

  /** Returns {@code action} as it is buffered or starting, or else {@code action} itself. */
  static ScheduledAction getStoredAction(ScheduleEditor schedule, ScheduledAction action) {
    ScheduleProgress.Builder progress = schedule.getProgress();
    List<ScheduledAction> stored = new ArrayList<>(progress.getStartingActionsList());
    stored.addAll(progress.getBufferedActionsList());
    int index = findAction(stored, action);
    return index < 0 ? action : stored.get(index);
  }

  private static int findAction(List<ScheduledAction> actions, ScheduledAction action) {
    return Runs.findIndex(
        actions,
        each ->
            each.getNominalTimeMillis() == action.getNominalTimeMillis()
                && each.getManualRequestId().equals(action.getManualRequestId()));
  }

  private static boolean canStart(ScheduleEditor schedule, ScheduledAction action) {
    return !action.getManualRequestId().isEmpty()
        || (!schedule.isPaused() && schedule.getActionLimit().permitsAction(action));
  }

  private static void commitToStart(ScheduleEditor schedule, ScheduledAction action) {
    if (canStart(schedule, action)) {
      schedule.getActionLimit().countAction(action);
      schedule.getProgress().addStartingActions(action);
    }
  }
}
