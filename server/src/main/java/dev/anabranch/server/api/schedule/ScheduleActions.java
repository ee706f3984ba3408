package dev.anabranch.server.api.schedule;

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
import io.temporal.api.schedule.v1.ScheduleActionResult;
import io.temporal.api.schedule.v1.ScheduleInfo;
import java.util.ArrayList;
import java.util.List;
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

  /** Records the outcome of a starting action. {@code run} is null if it was refused. */
  static void recordStart(
      ScheduleEditor schedule,
      ScheduledAction action,
      @Nullable WorkflowExecution run,
      long nowMillis) {
    ScheduleProgress.Builder progress = schedule.getProgress();
    // An update can have set the action's workflow ID since.
    String requestId = schedule.getStartRequestId(action);
    int index =
        Runs.findIndex(
            progress.getStartingActionsList(),
            each -> schedule.getStartRequestId(each).equals(requestId));
    if (index < 0) {
      return;
    }
    progress.removeStartingActions(index);
    if (run == null) {
      return;
    }
    ScheduleInfo.Builder info = progress.getInfoBuilder();
    info.setActionCount(info.getActionCount() + 1)
        .addRecentActionsBuilder()
        .setScheduleTime(Times.toTimestamp(action.getDueTimeMillis()))
        .setActualTime(Times.toTimestamp(nowMillis))
        .setStartWorkflowResult(run)
        .setStartWorkflowStatus(WORKFLOW_EXECUTION_STATUS_RUNNING);
    if (info.getRecentActionsCount() > RECENT_ACTION_COUNT) {
      info.removeRecentActions(0);
    }
    if (action.getOverlapPolicy() != SCHEDULE_OVERLAP_POLICY_ALLOW_ALL) {
      info.addRunningWorkflows(run);
      progress.setRunningAction(action);
    }
  }

  /** Records that the running workflow has closed. Returns false if that is recorded already. */
  static boolean recordClose(ScheduleEditor schedule, ClosedWorkflow closed) {
    ScheduleProgress.Builder progress = schedule.getProgress();
    if (!progress.getInfo().getRunningWorkflowsList().contains(closed.execution())) {
      return false;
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
    }
    return true;
  }

  static void pauseOnFailure(Decision decision, ScheduleEditor schedule, ClosedWorkflow closed) {
    if (closed.failure() != null
        && schedule.getDefinition().getSchedule().getPolicies().getPauseOnFailure()
        && !schedule.isPaused()) {
      schedule.setPaused(
          true,
          "paused due to workflow failure: %s: %s"
              .formatted(
                  closed.execution().getWorkflowId(),
                  Ascii.truncate(closed.failure().getMessage(), MAX_PAUSE_MESSAGE_LENGTH, "...")),
          decision.getContext().transitionId());
    }
  }

  /** Returns whether a buffered action that can still start has {@code policy}. */
  static boolean hasBufferedPolicy(ScheduleEditor schedule, ScheduleOverlapPolicy policy) {
    return schedule.getProgress().getBufferedActionsList().stream()
        .anyMatch(action -> action.getOverlapPolicy() == policy && canStart(schedule, action));
  }

  /**
   * Returns whether the catch-up window limits the start of {@code action}. It does not limit the
   * wait in the buffer that an overlap policy requires.
   *
   * @param earlierActions the content of the buffer before the current step
   */
  static boolean canExpire(ScheduledAction action, List<ScheduledAction> earlierActions) {
    ScheduleOverlapPolicy policy = action.getOverlapPolicy();
    boolean canWait =
        policy == SCHEDULE_OVERLAP_POLICY_BUFFER_ALL
            || policy == SCHEDULE_OVERLAP_POLICY_BUFFER_ONE
            || stopsOtherWorkflow(policy);
    return action.getManualRequestId().isEmpty() && !(canWait && earlierActions.contains(action));
  }

  private static boolean stopsOtherWorkflow(ScheduleOverlapPolicy policy) {
    return policy == SCHEDULE_OVERLAP_POLICY_CANCEL_OTHER
        || policy == SCHEDULE_OVERLAP_POLICY_TERMINATE_OTHER;
  }

  private static boolean canStart(ScheduleEditor schedule, ScheduledAction action) {
    return !action.getManualRequestId().isEmpty() || schedule.isEnabled();
  }

  private static void commitToStart(ScheduleEditor schedule, ScheduledAction action) {
    if (canStart(schedule, action)) {
      if (action.getManualRequestId().isEmpty()) {
        schedule.addRemainingActions(-1);
      }
      schedule.getProgress().addStartingActions(action);
    }
  }
}
