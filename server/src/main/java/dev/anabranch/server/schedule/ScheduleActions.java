package dev.anabranch.server.schedule;

import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_BUFFER_ALL;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_BUFFER_ONE;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_CANCEL_OTHER;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_TERMINATE_OTHER;

import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.job.ScheduleProgress;
import dev.anabranch.protocol.job.ScheduledAction;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.schedule.v1.ScheduleActionResult;
import io.temporal.api.schedule.v1.ScheduleInfo;
import io.temporal.api.schedule.v1.ScheduleState;
import java.util.ArrayList;
import java.util.List;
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

  private ScheduleActions() {}

  /** Decides, for each buffered action in order, whether it starts, waits or is skipped. */
  static void selectStarts(ScheduleEditor schedule) {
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
      if (policy == SCHEDULE_OVERLAP_POLICY_ALLOW_ALL) {
        starts.add(action);
      } else if (!isRunning && (exclusiveStart == null || stopsOtherWorkflow(policy))) {
        exclusiveStart = action;
      } else if (policy == SCHEDULE_OVERLAP_POLICY_BUFFER_ALL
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

  /** Records the outcome of a starting action. {@code execution} is null if it was refused. */
  static void recordStart(
      ScheduleEditor schedule,
      ScheduledAction action,
      @Nullable WorkflowExecution execution,
      long nowMillis) {
    ScheduleProgress.Builder progress = schedule.getProgress();
    int index = progress.getStartingActionsList().indexOf(action);
    if (index < 0) {
      return;
    }
    progress.removeStartingActions(index);
    if (execution == null) {
      return;
    }
    ScheduleInfo.Builder info = progress.getInfoBuilder();
    info.setActionCount(info.getActionCount() + 1)
        .addRecentActionsBuilder()
        .setScheduleTime(Times.toTimestamp(action.getDueTimeMillis()))
        .setActualTime(Times.toTimestamp(nowMillis))
        .setStartWorkflowResult(execution)
        .setStartWorkflowStatus(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING);
    if (info.getRecentActionsCount() > RECENT_ACTION_COUNT) {
      info.removeRecentActions(0);
    }
    if (action.getOverlapPolicy() != SCHEDULE_OVERLAP_POLICY_ALLOW_ALL) {
      info.addRunningWorkflows(execution);
      progress.setRunningAction(action);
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
    progress.addStartingActions(progress.getRunningAction()).clearRunningAction();
  }

  /** Records that the running workflow has closed, unless that has been recorded already. */
  static void recordClose(ScheduleEditor schedule, ClosedWorkflow closed) {
    ScheduleProgress.Builder progress = schedule.getProgress();
    if (!progress.getInfo().getRunningWorkflowsList().contains(closed.execution())) {
      return;
    }
    progress.clearRunningAction().getInfoBuilder().clearRunningWorkflows();
    for (ScheduleActionResult.Builder action :
        progress.getInfoBuilder().getRecentActionsBuilderList()) {
      if (action.getStartWorkflowResult().equals(closed.execution())) {
        action.setStartWorkflowStatus(closed.status());
      }
    }
    if (closed.result() != null) {
      progress.setLastCompletionResult(closed.result()).clearLastFailure();
    }
    if (closed.failure() != null) {
      progress.setLastFailure(closed.failure());
      if (schedule.getDefinition().getSchedule().getPolicies().getPauseOnFailure()
          && !schedule.getDefinition().getSchedule().getState().getPaused()) {
        schedule.setPaused(
            true,
            "paused due to workflow failure: %s: %s"
                .formatted(closed.execution().getWorkflowId(), closed.failure().getMessage()));
      }
    }
  }

  /** Returns whether a buffered action has {@code policy}. */
  static boolean hasBufferedPolicy(ScheduleEditor schedule, ScheduleOverlapPolicy policy) {
    return schedule.getProgress().getBufferedActionsList().stream()
        .anyMatch(action -> action.getOverlapPolicy() == policy);
  }

  /** Returns whether {@code action} is buffered or starting, or has yet to be buffered. */
  static boolean isPending(ScheduleEditor schedule, ScheduledAction action) {
    ScheduleProgress.Builder progress = schedule.getProgress();
    String manualRequestId = action.getManualRequestId();
    boolean isQueued =
        Stream.concat(
                progress.getBufferedActionsList().stream(),
                progress.getStartingActionsList().stream())
            .filter(queued -> queued.getNominalTimeMillis() == action.getNominalTimeMillis())
            .anyMatch(queued -> queued.getManualRequestId().equals(manualRequestId));
    if (isQueued) {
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

  private static boolean canStart(ScheduleEditor schedule, ScheduledAction action) {
    return schedule.isEnabled() || !action.getManualRequestId().isEmpty();
  }

  private static void commitToStart(ScheduleEditor schedule, ScheduledAction action) {
    if (!canStart(schedule, action)) {
      return;
    }
    if (action.getManualRequestId().isEmpty()) {
      ScheduleState.Builder state = schedule.getDefinition().getScheduleBuilder().getStateBuilder();
      if (state.getLimitedActions()) {
        state.setRemainingActions(state.getRemainingActions() - 1);
      }
    }
    schedule.getProgress().addStartingActions(action);
  }
}
