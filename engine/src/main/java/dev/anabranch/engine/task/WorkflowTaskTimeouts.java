package dev.anabranch.engine.task;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_TIMED_OUT;
import static io.temporal.api.enums.v1.TimeoutType.TIMEOUT_TYPE_SCHEDULE_TO_START;
import static io.temporal.api.enums.v1.TimeoutType.TIMEOUT_TYPE_START_TO_CLOSE;

import dev.anabranch.engine.state.Deadlines;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.state.PendingWorkflowTask;
import dev.anabranch.protocol.state.RunState;
import io.temporal.api.enums.v1.TimeoutType;
import io.temporal.api.history.v1.WorkflowTaskTimedOutEventAttributes;

/** The deadlines of a workflow task: its first backoff, its sticky timeout and its own timeout. */
public final class WorkflowTaskTimeouts {
  private WorkflowTaskTimeouts() {}

  public static long getDeadlineMillis(RunState run) {
    PendingWorkflowTask task = run.getWorkflowTask();
    if (run.getFirstTaskTimeMillis() != 0) {
      return run.getFirstTaskTimeMillis();
    }
    if (Runs.hasStartedTask(run)) {
      return task.getStartedTimeMillis() + task.getStartToCloseTimeoutMillis();
    }
    return task.getSticky()
        ? task.getScheduledTimeMillis() + run.getStickyQueue().getScheduleToStartTimeoutMillis()
        : Deadlines.NONE;
  }

  public static void fireDueDeadline(Decision decision) {
    RunState run = decision.getRun();
    if (getDeadlineMillis(run) > decision.getTimeMillis()) {
      return;
    }
    if (!run.hasWorkflowTask()) {
      WorkflowTaskScheduler.scheduleTask(decision);
    } else if (Runs.hasStartedTask(run)) {
      timeOutTask(decision, TIMEOUT_TYPE_START_TO_CLOSE);
    } else {
      WorkflowTaskScheduler.replaceOutdatedTask(decision);
      timeOutTask(decision, TIMEOUT_TYPE_SCHEDULE_TO_START);
    }
  }

  private static void timeOutTask(Decision decision, TimeoutType type) {
    PendingWorkflowTask task = decision.getRun().getWorkflowTask();
    WorkflowTaskFailures.retryTask(
        decision,
        decision
            .createEvent(EVENT_TYPE_WORKFLOW_TASK_TIMED_OUT)
            .setWorkflowTaskTimedOutEventAttributes(
                WorkflowTaskTimedOutEventAttributes.newBuilder()
                    .setScheduledEventId(task.getScheduledEventId())
                    .setStartedEventId(task.getStartedEventId())
                    .setTimeoutType(type)));
  }
}
