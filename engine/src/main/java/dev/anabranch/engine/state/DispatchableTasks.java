package dev.anabranch.engine.state;

import static io.temporal.api.enums.v1.TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY;
import static io.temporal.api.enums.v1.TaskQueueType.TASK_QUEUE_TYPE_WORKFLOW;

import dev.anabranch.engine.activity.Activities;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.PendingWorkflowTask;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import java.util.ArrayList;
import java.util.List;

/** Lists the tasks of a state. The list does not depend on time: a backoff ends by a transition. */
public final class DispatchableTasks {
  private DispatchableTasks() {}

  /**
   * Returns the workflow task, if any, and then the activities in the order scheduled.
   *
   * @param failoverVersion the current version. A sticky queue of an earlier one is not used.
   */
  public static List<DispatchableTask> getTasks(WorkflowState state, long failoverVersion) {
    return getTasks(state, failoverVersion, state.getRun().getActivitiesList());
  }

  /**
   * Returns the workflow task, if any, and the tasks of those {@code activities} of the run that
   * have one.
   */
  public static List<DispatchableTask> getTasks(
      WorkflowState state, long failoverVersion, List<PendingActivity> activities) {
    DispatchConditions conditions = DispatchConditions.fromState(state);
    if (conditions.isForbidden()) {
      return List.of();
    }
    RunState run = state.getRun();
    String versionDirective = conditions.versionDirective();
    List<DispatchableTask> tasks = new ArrayList<>();
    if (run.hasWorkflowTask() && !Runs.hasStartedTask(run)) {
      PendingWorkflowTask task = run.getWorkflowTask();
      tasks.add(
          new DispatchableTask(
              TASK_QUEUE_TYPE_WORKFLOW,
              task.getScheduledEventId(),
              task.getAttempt(),
              run.getStart().getTaskQueue().getName(),
              task.getSticky() ? getStickyQueue(state, failoverVersion) : "",
              versionDirective,
              run.getStart().getPriority(),
              task.getScheduledTimeMillis()));
    }
    for (PendingActivity activity : activities) {
      if (Activities.isDispatchable(activity)) {
        tasks.add(
            new DispatchableTask(
                TASK_QUEUE_TYPE_ACTIVITY,
                activity.getScheduledEventId(),
                activity.getAttempt(),
                activity.getAttributes().getTaskQueue().getName(),
                "",
                versionDirective,
                Priorities.inheritPriority(
                    run.getStart().getPriority(), activity.getAttributes().getPriority()),
                activity.getAttemptTimeMillis()));
      }
    }
    return tasks;
  }

  /** Returns the run's sticky queue if it is valid under {@code failoverVersion}, or "". */
  public static String getStickyQueue(WorkflowState state, long failoverVersion) {
    return state.getTipId().getFailoverVersion() == failoverVersion
        ? state.getRun().getStickyQueue().getName()
        : "";
  }
}
