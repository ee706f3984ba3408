package dev.anabranch.engine.activity;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_SCHEDULED;

import com.google.rpc.Code;
import dev.anabranch.engine.request.RequestTable;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.run.StartIndex;
import dev.anabranch.engine.run.StartRequests;
import dev.anabranch.engine.run.StartResult;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.RunStarted;
import dev.anabranch.protocol.transition.StandaloneActivityStarted;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.activity.v1.ActivityOptions;
import io.temporal.api.common.v1.SearchAttributes;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.enums.v1.ActivityIdConflictPolicy;
import io.temporal.api.enums.v1.ActivityIdReusePolicy;
import io.temporal.api.enums.v1.WorkflowIdReusePolicy;
import io.temporal.api.errordetails.v1.ActivityExecutionAlreadyStartedFailure;
import io.temporal.api.history.v1.ActivityTaskScheduledEventAttributes;
import io.temporal.api.workflowservice.v1.StartActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;

/** Starts the run of a standalone activity, subject to the ID reuse and conflict policies. */
public final class StandaloneActivityStarter {
  private StandaloneActivityStarter() {}

  /** {@code indexFields} are the search attributes that the server adds to those of the request. */
  public static StartResult startActivity(
      Decision decision,
      StartActivityExecutionRequest request,
      SearchAttributes indexFields,
      RequestTable table) {
    checkRequest(request, decision.getLimits());
    StartWorkflowExecutionRequest.Builder start =
        StartRequests.validateRequest(decision, toWorkflowRequest(decision, request)).toBuilder();
    StartResult earlierResult =
        StartIndex.findResult(decision.getState(), request.getRequestId(), table);
    if (earlierResult != null) {
      return earlierResult;
    }
    RunState run = decision.getRun();
    if (Runs.isOpen(run)
        && request.getIdConflictPolicy()
            == ActivityIdConflictPolicy.ACTIVITY_ID_CONFLICT_POLICY_USE_EXISTING) {
      return StartResult.fromRun(run, /* started= */ false);
    }
    if (StartHandler.findConflict(decision, start.build()) != null) {
      throw createConflict(request.getActivityId(), run);
    }
    long delayMillis = Times.toMillis(request.getStartDelay());
    StartWorkflowExecutionRequest indexedStart = start.mergeSearchAttributes(indexFields).build();
    StartHandler.beginChain(
        decision,
        indexedStart,
        RunStarted.newBuilder()
            .setRunId(decision.generateUuid())
            .setRootVersion(decision.getFailoverVersion())
            .setStandaloneActivity(
                StandaloneActivityStarted.newBuilder().setStartDelayMillis(delayMillis)),
        StartRequests.createStartedEvent(decision, indexedStart),
        TransitionRecord.newBuilder());
    scheduleActivity(decision, request);
    return StartResult.fromRun(decision.getRun(), /* started= */ true);
  }

  private static void checkRequest(StartActivityExecutionRequest request, WorkflowLimits limits) {
    limits.checkRequiredId("ActivityType", request.getActivityType().getName());
    limits.checkPayloadSize("Input", request.getInput());
    Times.checkNotNegative("StartDelay", request.getStartDelay());
  }

  private static StartWorkflowExecutionRequest toWorkflowRequest(
      Decision decision, StartActivityExecutionRequest request) {
    var start =
        StartWorkflowExecutionRequest.newBuilder()
            .setWorkflowId(decision.getWorkflowId())
            .setWorkflowType(WorkflowType.newBuilder().setName(request.getActivityType().getName()))
            .setTaskQueue(request.getTaskQueue())
            .setIdentity(request.getIdentity())
            .setRequestId(request.getRequestId())
            .setWorkflowIdReusePolicy(toWorkflowPolicy(request.getIdReusePolicy()))
            .addAllCompletionCallbacks(request.getCompletionCallbacksList())
            .addAllLinks(request.getLinksList());
    Fields.copyIfSet(request.getSearchAttributes(), start::setSearchAttributes);
    Fields.copyIfSet(request.getUserMetadata(), start::setUserMetadata);
    return start.build();
  }

  private static WorkflowIdReusePolicy toWorkflowPolicy(ActivityIdReusePolicy policy) {
    return switch (policy) {
      case ACTIVITY_ID_REUSE_POLICY_UNSPECIFIED, ACTIVITY_ID_REUSE_POLICY_ALLOW_DUPLICATE ->
          WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_ALLOW_DUPLICATE;
      case ACTIVITY_ID_REUSE_POLICY_ALLOW_DUPLICATE_FAILED_ONLY ->
          WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_ALLOW_DUPLICATE_FAILED_ONLY;
      case ACTIVITY_ID_REUSE_POLICY_REJECT_DUPLICATE ->
          WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE;
      case UNRECOGNIZED -> throw Errors.createInvalidArgument("IdReusePolicy is not recognized.");
    };
  }

  private static ApiException createConflict(String activityId, RunState run) {
    return new ApiException(
        Code.ALREADY_EXISTS,
        "Activity execution already %s. ActivityId: %s, RunId: %s."
            .formatted(Runs.isOpen(run) ? "started" : "finished", activityId, run.getRunId()),
        ActivityExecutionAlreadyStartedFailure.newBuilder()
            .setStartRequestId(run.getOrigin().getRequestId())
            .setRunId(run.getRunId())
            .build());
  }

  private static void scheduleActivity(Decision decision, StartActivityExecutionRequest request) {
    ActivityOptions.Builder options =
        ActivityOptions.newBuilder()
            .setScheduleToCloseTimeout(request.getScheduleToCloseTimeout())
            .setScheduleToStartTimeout(request.getScheduleToStartTimeout())
            .setStartToCloseTimeout(request.getStartToCloseTimeout())
            .setHeartbeatTimeout(request.getHeartbeatTimeout())
            .setRetryPolicy(request.getRetryPolicy())
            .setPriority(request.getPriority());
    var attributes =
        ActivityTaskScheduledEventAttributes.newBuilder()
            .setActivityId(request.getActivityId())
            .setActivityType(request.getActivityType());
    ActivityOptionsCodec.setOptions(
        attributes, ActivityOptionsCodec.normalizeOptions(decision, options));
    Fields.copyIfPresent(request.hasHeader(), request.getHeader(), attributes::setHeader);
    Fields.copyIfPresent(request.hasInput(), request.getInput(), attributes::setInput);
    decision.appendEvent(
        decision
            .createEvent(EVENT_TYPE_ACTIVITY_TASK_SCHEDULED)
            .setActivityTaskScheduledEventAttributes(attributes));
  }
}
