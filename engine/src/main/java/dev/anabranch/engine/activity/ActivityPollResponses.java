package dev.anabranch.engine.activity;

import static java.util.Objects.requireNonNull;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.DecisionContext;
import dev.anabranch.engine.state.Priorities;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.state.TokenCodec;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.state.WorkflowState;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;

/** Builds what a worker receives for an attempt of an activity. */
public final class ActivityPollResponses {
  private ActivityPollResponses() {}

  /** Returns the response for the running attempt of the activity {@code scheduledEventId}. */
  public static PollActivityTaskQueueResponse buildResponse(
      Decision decision, long scheduledEventId) {
    DecisionContext context = decision.getContext();
    WorkflowState state = decision.getState();
    RunState run = state.getRun();
    PendingActivity activity = requireNonNull(Activities.findActivity(run, scheduledEventId));
    var attributes = activity.getAttributes();
    TaskToken.Builder token =
        TaskTokens.createToken(context.namespaceId(), state.getWorkflowId(), run)
            .setScheduledEventId(scheduledEventId)
            .setAttempt(activity.getAttempt())
            .setStepKey(activity.getStepKey())
            .setStartTransitionId(activity.getStartTransitionId());
    // With this hint, the next workflow task travels in the reply to the result. A multi-site
    // step's reply waits for a second site, which would add a round trip to the next step.
    if (!MultiSiteSteps.isMultiSite(context.settings(), attributes.getActivityType())) {
      token
          .setWorkflowTaskQueue(
              run.hasStickyQueue()
                  ? run.getStickyQueue().getName()
                  : run.getStart().getTaskQueue().getName())
          .setWorkflowTaskQueueIsSticky(run.hasStickyQueue());
    }
    var response =
        PollActivityTaskQueueResponse.newBuilder()
            .setTaskToken(TokenCodec.encodeToken(token.build()))
            .setWorkflowNamespace(context.namespaceName())
            .setActivityType(attributes.getActivityType())
            .setActivityId(attributes.getActivityId())
            .setHeader(attributes.getHeader())
            .setScheduledTime(Times.toTimestamp(activity.getScheduledTimeMillis()))
            .setCurrentAttemptScheduledTime(Times.toTimestamp(activity.getAttemptTimeMillis()))
            .setStartedTime(Times.toTimestamp(activity.getStartedTimeMillis()))
            .setAttempt(activity.getAttempt())
            .setScheduleToCloseTimeout(attributes.getScheduleToCloseTimeout())
            .setStartToCloseTimeout(attributes.getStartToCloseTimeout())
            .setHeartbeatTimeout(attributes.getHeartbeatTimeout())
            .setRetryPolicy(attributes.getRetryPolicy())
            .setPriority(
                Priorities.inheritPriority(run.getStart().getPriority(), attributes.getPriority()));
    if (StandaloneActivityHandler.isStandalone(run)) {
      response.setActivityRunId(run.getRunId());
    } else {
      response
          .setWorkflowType(run.getStart().getWorkflowType())
          .setWorkflowExecution(Runs.toExecution(state.getWorkflowId(), run.getRunId()));
    }
    if (attributes.hasInput()) {
      response.setInput(attributes.getInput());
    }
    if (activity.hasHeartbeatDetails()) {
      response.setHeartbeatDetails(activity.getHeartbeatDetails());
    }
    return response.build();
  }
}
