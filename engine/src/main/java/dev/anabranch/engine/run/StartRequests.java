package dev.anabranch.engine.run;

import static io.temporal.api.enums.v1.ContinueAsNewInitiator.CONTINUE_AS_NEW_INITIATOR_CRON_SCHEDULE;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_STARTED;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_UNSPECIFIED;
import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE;
import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_TERMINATE_IF_RUNNING;

import com.google.protobuf.Duration;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.state.Priorities;
import dev.anabranch.engine.state.RetryPolicies;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.engine.versioning.VersioningOverrides;
import io.temporal.api.enums.v1.WorkflowIdConflictPolicy;
import io.temporal.api.enums.v1.WorkflowIdReusePolicy;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionStartedEventAttributes;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;

/** Validates start requests, and turns them into the attributes of a first event. */
public final class StartRequests {
  private static final Duration DEFAULT_TASK_TIMEOUT = Times.toDuration(10_000);
  private static final Duration MAX_TASK_TIMEOUT = Times.toDuration(120_000);

  private StartRequests() {}

  /** Returns {@code request} with typed search attributes. Throws {@code INVALID_ARGUMENT}. */
  public static StartWorkflowExecutionRequest validateRequest(
      Decision decision, StartWorkflowExecutionRequest request) {
    checkRequest(request, decision.getLimits());
    if (request.hasVersioningOverride()) {
      VersioningOverrides.checkOverride(
          decision, request.getVersioningOverride(), request.getTaskQueue().getName());
    }
    if (!request.hasSearchAttributes()) {
      return request;
    }
    return request.toBuilder()
        .setSearchAttributes(
            AnnotationCommandHandler.validateSearchAttributes(
                decision, request.getSearchAttributes()))
        .build();
  }

  /** Throws {@code INVALID_ARGUMENT} if {@code request} is invalid whatever the state. */
  public static void checkRequest(StartWorkflowExecutionRequest request, WorkflowLimits limits) {
    limits.checkRequiredId("WorkflowId", request.getWorkflowId());
    limits.checkRequiredId("WorkflowType", request.getWorkflowType().getName());
    limits.checkRequiredId("TaskQueue", request.getTaskQueue().getName());
    limits.checkIdLength("RequestId", request.getRequestId());
    limits.checkIdLength("Identity", request.getIdentity());
    limits.checkPayloadSize("Input", request.getInput());
    limits.checkPayloadSize("Memo", request.getMemo());

    Times.checkNotNegative("WorkflowExecutionTimeout", request.getWorkflowExecutionTimeout());
    Times.checkNotNegative("WorkflowRunTimeout", request.getWorkflowRunTimeout());
    Times.checkNotNegative("WorkflowTaskTimeout", request.getWorkflowTaskTimeout());
    Times.checkNotNegative("WorkflowStartDelay", request.getWorkflowStartDelay());
    Priorities.checkPriority(request.getPriority());
    if (request.hasRetryPolicy()) {
      RetryPolicies.normalizePolicy(request.getRetryPolicy());
    }
    if (!request.getCronSchedule().isEmpty()) {
      if (Times.toMillis(request.getWorkflowStartDelay()) > 0) {
        throw Errors.createInvalidArgument(
            "CronSchedule and WorkflowStartDelay may not be used together.");
      }
      CronSchedules.checkSchedule(request.getCronSchedule());
    }
    checkPolicies(request);
    if (request.hasVersioningOverride()) {
      VersioningOverrides.normalizeOverride(request.getVersioningOverride());
    }
    if (request.getCompletionCallbacksCount() > 0) {
      throw Errors.createInvalidArgument("CompletionCallbacks is not supported.");
    }
  }

  /** Returns the first event of a chain of runs, without its run IDs. */
  public static HistoryEvent.Builder createStartedEvent(
      Decision decision, StartWorkflowExecutionRequest request) {
    long backoffMillis =
        request.getCronSchedule().isEmpty()
            ? Times.toMillis(request.getWorkflowStartDelay())
            : CronSchedules.getBackoffMillis(
                request.getCronSchedule(), decision.getTimeMillis(), decision.getTimeMillis());
    var attributes =
        WorkflowExecutionStartedEventAttributes.newBuilder()
            .setWorkflowType(request.getWorkflowType())
            .setTaskQueue(Runs.toNormalQueue(request.getTaskQueue().getName()))
            .setIdentity(request.getIdentity())
            .setAttempt(1)
            .setCronSchedule(request.getCronSchedule())
            .setFirstWorkflowTaskBackoff(Times.toDuration(backoffMillis));
    Fields.copyIfPresent(
        request.hasWorkflowExecutionTimeout(),
        request.getWorkflowExecutionTimeout(),
        attributes::setWorkflowExecutionTimeout);
    Fields.copyIfPresent(
        request.hasWorkflowRunTimeout(),
        request.getWorkflowRunTimeout(),
        attributes::setWorkflowRunTimeout);
    setTimeouts(attributes, request.getWorkflowRunTimeout(), request.getWorkflowTaskTimeout());
    RunTimeouts.setExpirationTime(attributes, decision.getTimeMillis() + backoffMillis);
    if (!request.getCronSchedule().isEmpty()) {
      attributes.setInitiator(CONTINUE_AS_NEW_INITIATOR_CRON_SCHEDULE);
    }
    if (request.hasRetryPolicy()) {
      attributes.setRetryPolicy(RetryPolicies.normalizePolicy(request.getRetryPolicy()));
    }
    if (request.hasVersioningOverride()) {
      Fields.copyIfSet(
          VersioningOverrides.normalizeOverride(request.getVersioningOverride()),
          attributes::setVersioningOverride);
    }
    Fields.copyIfPresent(request.hasInput(), request.getInput(), attributes::setInput);
    Fields.copyIfPresent(request.hasHeader(), request.getHeader(), attributes::setHeader);
    Fields.copyIfSet(request.getMemo(), attributes::setMemo);
    Fields.copyIfSet(request.getSearchAttributes(), attributes::setSearchAttributes);
    Fields.copyIfSet(request.getPriority(), attributes::setPriority);
    Fields.copyIfSet(request.getContinuedFailure(), attributes::setContinuedFailure);
    Fields.copyIfSet(request.getLastCompletionResult(), attributes::setLastCompletionResult);
    HistoryEvent.Builder event =
        decision
            .createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_STARTED)
            .addAllLinks(request.getLinksList())
            .setWorkflowExecutionStartedEventAttributes(attributes);
    Fields.copyIfSet(request.getUserMetadata(), event::setUserMetadata);
    return event;
  }

  /** Sets both timeouts, each shortened to the one that encloses it. */
  static void setTimeouts(
      WorkflowExecutionStartedEventAttributes.Builder attributes,
      Duration runTimeout,
      Duration taskTimeout) {
    Fields.copyIfSet(
        Times.getShorterTimeout(runTimeout, attributes.getWorkflowExecutionTimeout()),
        attributes::setWorkflowRunTimeout);
    attributes.setWorkflowTaskTimeout(
        normalizeTaskTimeout(taskTimeout, attributes.getWorkflowRunTimeout()));
  }

  public static Duration normalizeTaskTimeout(Duration taskTimeout, Duration runTimeout) {
    Duration timeout = Times.toMillis(taskTimeout) == 0 ? DEFAULT_TASK_TIMEOUT : taskTimeout;
    return Times.getShorterTimeout(Times.getShorterTimeout(timeout, MAX_TASK_TIMEOUT), runTimeout);
  }

  private static void checkPolicies(StartWorkflowExecutionRequest request) {
    WorkflowIdReusePolicy reusePolicy = request.getWorkflowIdReusePolicy();
    WorkflowIdConflictPolicy conflictPolicy = request.getWorkflowIdConflictPolicy();
    if (reusePolicy == WORKFLOW_ID_REUSE_POLICY_TERMINATE_IF_RUNNING
        && conflictPolicy != WORKFLOW_ID_CONFLICT_POLICY_UNSPECIFIED) {
      throw Errors.createInvalidArgument(
          "Invalid WorkflowIDReusePolicy: %s cannot be used together with a"
              + " WorkflowIDConflictPolicy.",
          reusePolicy);
    }
    if (reusePolicy == WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE
        && conflictPolicy == WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING) {
      throw Errors.createInvalidArgument(
          "Invalid WorkflowIDReusePolicy: %s cannot be used together with %s.",
          reusePolicy, conflictPolicy);
    }
  }
}
