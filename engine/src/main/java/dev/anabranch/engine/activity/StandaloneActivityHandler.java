package dev.anabranch.engine.activity;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_CANCELED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_CANCEL_REQUESTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCELED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_FAILED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TIMED_OUT;

import dev.anabranch.engine.run.RunCloser;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.RunStateOrBuilder;
import io.temporal.api.history.v1.ActivityTaskCancelRequestedEventAttributes;
import io.temporal.api.history.v1.ActivityTaskCanceledEventAttributes;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionCanceledEventAttributes;
import io.temporal.api.history.v1.WorkflowExecutionCompletedEventAttributes;
import io.temporal.api.history.v1.WorkflowExecutionFailedEventAttributes;
import io.temporal.api.history.v1.WorkflowExecutionTimedOutEventAttributes;

/**
 * Takes the role of the workflow code in the run of a standalone activity. Such a run has one
 * activity and no workflow task, so it replicates, forks and is salvaged like any other.
 */
public final class StandaloneActivityHandler {
  private static final String WORKFLOW_ID_PREFIX = "temporal-sys-activity:";

  private StandaloneActivityHandler() {}

  public static String toWorkflowId(String activityId) {
    return WORKFLOW_ID_PREFIX + activityId;
  }

  public static boolean isReservedId(String workflowId) {
    return workflowId.startsWith(WORKFLOW_ID_PREFIX);
  }

  public static String toActivityId(String workflowId) {
    return workflowId.substring(WORKFLOW_ID_PREFIX.length());
  }

  public static boolean isStandalone(RunStateOrBuilder run) {
    return run.getOrigin().hasStandaloneActivity();
  }

  /** Passes a cancellation on to the activity, and closes the run if the activity has ended. */
  public static void advanceRun(Decision decision) {
    RunState run = decision.getRun();
    if (run.getCancelRequested() && run.getActivitiesCount() > 0) {
      requestCancel(decision, run.getActivities(0));
    }
    if (decision.hasOpenRun() && decision.getRun().getStandaloneActivity().hasOutcome()) {
      HistoryEvent outcome = decision.getRun().getStandaloneActivity().getOutcome();
      RunCloser.closeRun(decision, createCloseEvent(decision, outcome));
    }
  }

  private static void requestCancel(Decision decision, PendingActivity activity) {
    if (activity.getCancelRequestedEventId() != 0) {
      return;
    }
    long requestEventId =
        decision.appendEvent(
            decision
                .createEvent(EVENT_TYPE_ACTIVITY_TASK_CANCEL_REQUESTED)
                .setActivityTaskCancelRequestedEventAttributes(
                    ActivityTaskCancelRequestedEventAttributes.newBuilder()
                        .setScheduledEventId(activity.getScheduledEventId())));
    if (!Activities.isRunning(activity)) {
      Activities.closeAsCanceled(
          decision,
          activity,
          ActivityTaskCanceledEventAttributes.newBuilder()
              .setLatestCancelRequestedEventId(requestEventId));
    }
  }

  /** The close event sets the status. It does not repeat the payloads of {@code outcome}. */
  private static HistoryEvent.Builder createCloseEvent(Decision decision, HistoryEvent outcome) {
    return switch (outcome.getEventType()) {
      case EVENT_TYPE_ACTIVITY_TASK_COMPLETED ->
          decision
              .createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED)
              .setWorkflowExecutionCompletedEventAttributes(
                  WorkflowExecutionCompletedEventAttributes.getDefaultInstance());
      case EVENT_TYPE_ACTIVITY_TASK_FAILED ->
          decision
              .createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_FAILED)
              .setWorkflowExecutionFailedEventAttributes(
                  WorkflowExecutionFailedEventAttributes.getDefaultInstance());
      case EVENT_TYPE_ACTIVITY_TASK_TIMED_OUT ->
          decision
              .createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_TIMED_OUT)
              .setWorkflowExecutionTimedOutEventAttributes(
                  WorkflowExecutionTimedOutEventAttributes.getDefaultInstance());
      case EVENT_TYPE_ACTIVITY_TASK_CANCELED ->
          decision
              .createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_CANCELED)
              .setWorkflowExecutionCanceledEventAttributes(
                  WorkflowExecutionCanceledEventAttributes.getDefaultInstance());
      default ->
          throw new IllegalStateException(outcome.getEventType() + " does not end an activity");
    };
  }
}
