package dev.anabranch.engine.child;

import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_RUNNING;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_UNSPECIFIED;
import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_ALLOW_DUPLICATE;
import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_UNSPECIFIED;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_PENDING_CHILD_WORKFLOWS_LIMIT_EXCEEDED;

import com.google.protobuf.Duration;
import dev.anabranch.engine.message.ExternalCommandHandler;
import dev.anabranch.engine.message.MessageIds;
import dev.anabranch.engine.message.Outbox;
import dev.anabranch.engine.run.AnnotationCommandHandler;
import dev.anabranch.engine.run.StartRequests;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.state.Priorities;
import dev.anabranch.engine.state.RetryPolicies;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.task.CommandContext;
import dev.anabranch.engine.task.CommandException;
import dev.anabranch.engine.versioning.VersionInheritance;
import dev.anabranch.engine.versioning.VersioningOverrides;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.ChildStart;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.command.v1.StartChildWorkflowExecutionCommandAttributes;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.StartChildWorkflowExecutionInitiatedEventAttributes;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;

/** Handles the command that starts a child workflow. */
public final class ChildCommandHandler {
  private ChildCommandHandler() {}

  public static void startChild(CommandContext context) {
    Decision decision = context.decision();
    var command = context.command().getStartChildWorkflowExecutionCommandAttributes();
    ExternalCommandHandler.checkTarget(decision, command.getNamespace(), command.getWorkflowId());
    Times.checkNotNegative("WorkflowRunTimeout", command.getWorkflowRunTimeout());
    Times.checkNotNegative("WorkflowTaskTimeout", command.getWorkflowTaskTimeout());
    if (command.getParentClosePolicy() == ParentClosePolicy.UNRECOGNIZED) {
      throw Errors.createInvalidArgument(
          "ParentClosePolicy %d is unknown.", command.getParentClosePolicyValue());
    }
    RunState run = decision.getRun();
    CommandException.checkPendingCount(
        decision,
        run.getChildrenCount(),
        "child workflow executions",
        WORKFLOW_TASK_FAILED_CAUSE_PENDING_CHILD_WORKFLOWS_LIMIT_EXCEEDED);
    HistoryEvent.Builder event =
        context
            .createEvent(EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED)
            .setStartChildWorkflowExecutionInitiatedEventAttributes(
                createAttributes(decision, command)
                    .setWorkflowTaskCompletedEventId(context.completedEventId()));
    StartRequests.checkRequest(toStartRequest(run, event.build()).build(), decision.getLimits());
    String messageId = MessageIds.getNextId(run, MessageIds.getFingerprint(event.build()));

    boolean isAdoption = Orphans.findOrphan(decision.getState(), messageId) != null;
    TransitionRecord.Builder record = TransitionRecord.newBuilder();
    if (!isAdoption) {
      record.setInput(Orphans.createInitiationReceipt(run, messageId));
      Orphans.terminateOrphans(
          decision, orphan -> orphan.getWorkflowId().equals(command.getWorkflowId()));
    }
    decision.appendEvent(event, record);
    enqueueStart(decision, messageId, event.build(), ChildStart.newBuilder());
    if (isAdoption) {
      ChildModes.sendCommand(decision, command.getWorkflowId(), messageId, CHILD_MODE_RUNNING);
    }
  }

  /** Enqueues {@code start}, completed with the request that {@code initiated} describes. */
  static void enqueueStart(
      Decision decision, String messageId, HistoryEvent initiated, ChildStart.Builder start) {
    RunState run = decision.getRun();
    // The ID of a child that a reset inherits derives from an earlier run, of unknown version.
    boolean isInherited = initiated.getEventId() <= run.getOrigin().getBaseEventId();
    start
        .setRequest(toStartRequest(run, initiated).setRequestId(messageId))
        .setRootVersion(isInherited ? 0 : run.getOrigin().getRootVersion())
        .setRootExecution(
            run.getStart().hasRootWorkflowExecution()
                ? run.getStart().getRootWorkflowExecution()
                : decision.getExecution());
    VersionInheritance.passToChild(decision, run, start);
    Outbox.enqueueMessage(
        decision,
        WorkflowMessage.newBuilder()
            .setId(messageId)
            .setTarget(Runs.toExecution(start.getRequest().getWorkflowId(), ""))
            .setInitiatedEventId(initiated.getEventId())
            .setChildStart(start));
  }

  private static StartChildWorkflowExecutionInitiatedEventAttributes.Builder createAttributes(
      Decision decision, StartChildWorkflowExecutionCommandAttributes command) {
    String queueName = command.getTaskQueue().getName();
    Duration runTimeout =
        Times.getShorterTimeout(
            command.getWorkflowRunTimeout(), command.getWorkflowExecutionTimeout());
    var attributes =
        StartChildWorkflowExecutionInitiatedEventAttributes.newBuilder()
            .setNamespace(decision.getContext().namespaceName())
            .setNamespaceId(decision.getContext().namespaceId())
            .setWorkflowId(command.getWorkflowId())
            .setWorkflowType(command.getWorkflowType())
            .setTaskQueue(
                queueName.isEmpty()
                    ? decision.getRun().getStart().getTaskQueue()
                    : Runs.toNormalQueue(queueName))
            .setWorkflowRunTimeout(runTimeout)
            .setWorkflowTaskTimeout(
                StartRequests.normalizeTaskTimeout(command.getWorkflowTaskTimeout(), runTimeout))
            .setParentClosePolicyValue(command.getParentClosePolicyValue())
            .setWorkflowIdReusePolicyValue(command.getWorkflowIdReusePolicyValue())
            .setControl(command.getControl())
            .setCronSchedule(command.getCronSchedule());
    if (command.getParentClosePolicy() == PARENT_CLOSE_POLICY_UNSPECIFIED) {
      attributes.setParentClosePolicy(PARENT_CLOSE_POLICY_TERMINATE);
    }
    if (command.getWorkflowIdReusePolicy() == WORKFLOW_ID_REUSE_POLICY_UNSPECIFIED) {
      attributes.setWorkflowIdReusePolicy(WORKFLOW_ID_REUSE_POLICY_ALLOW_DUPLICATE);
    }
    if (command.hasVersioningOverride()) {
      VersioningOverrides.checkOverride(
          decision, command.getVersioningOverride(), attributes.getTaskQueue().getName());
      attributes.setVersioningOverride(command.getVersioningOverride());
    }
    if (command.hasRetryPolicy()) {
      attributes.setRetryPolicy(RetryPolicies.normalizePolicy(command.getRetryPolicy()));
    }
    Fields.copyIfPresent(
        command.hasWorkflowExecutionTimeout(),
        command.getWorkflowExecutionTimeout(),
        attributes::setWorkflowExecutionTimeout);
    Fields.copyIfPresent(command.hasInput(), command.getInput(), attributes::setInput);
    Fields.copyIfPresent(command.hasHeader(), command.getHeader(), attributes::setHeader);
    Fields.copyIfSet(command.getMemo(), attributes::setMemo);
    Fields.copyIfSet(
        AnnotationCommandHandler.validateCommandAttributes(decision, command.getSearchAttributes()),
        attributes::setSearchAttributes);
    Fields.copyIfSet(command.getPriority(), attributes::setPriority);
    return attributes;
  }

  private static StartWorkflowExecutionRequest.Builder toStartRequest(
      RunState parent, HistoryEvent initiated) {
    var child = initiated.getStartChildWorkflowExecutionInitiatedEventAttributes();
    var request =
        StartWorkflowExecutionRequest.newBuilder()
            .setWorkflowId(child.getWorkflowId())
            .setWorkflowType(child.getWorkflowType())
            .setTaskQueue(child.getTaskQueue())
            .setWorkflowRunTimeout(child.getWorkflowRunTimeout())
            .setWorkflowTaskTimeout(child.getWorkflowTaskTimeout())
            .setWorkflowIdReusePolicyValue(child.getWorkflowIdReusePolicyValue())
            .setCronSchedule(child.getCronSchedule())
            .setMemo(child.getMemo())
            .setSearchAttributes(child.getSearchAttributes())
            .setUserMetadata(initiated.getUserMetadata())
            .setPriority(
                Priorities.inheritPriority(parent.getStart().getPriority(), child.getPriority()));
    Fields.copyIfPresent(
        child.hasWorkflowExecutionTimeout(),
        child.getWorkflowExecutionTimeout(),
        request::setWorkflowExecutionTimeout);
    Fields.copyIfPresent(child.hasInput(), child.getInput(), request::setInput);
    Fields.copyIfPresent(child.hasHeader(), child.getHeader(), request::setHeader);
    Fields.copyIfSet(child.getVersioningOverride(), request::setVersioningOverride);
    if (child.hasRetryPolicy()) {
      request.setRetryPolicy(child.getRetryPolicy());
    }
    return request;
  }
}
