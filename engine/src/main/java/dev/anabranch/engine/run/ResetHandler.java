package dev.anabranch.engine.run;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static io.temporal.api.enums.v1.ResetReapplyExcludeType.RESET_REAPPLY_EXCLUDE_TYPE_SIGNAL;
import static io.temporal.api.enums.v1.ResetReapplyExcludeType.RESET_REAPPLY_EXCLUDE_TYPE_UPDATE;
import static io.temporal.api.enums.v1.ResetReapplyType.RESET_REAPPLY_TYPE_NONE;
import static io.temporal.api.enums.v1.ResetReapplyType.RESET_REAPPLY_TYPE_SIGNAL;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_FORCE_CLOSE_COMMAND;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_RESET_WORKFLOW;

import com.google.rpc.Code;
import dev.anabranch.engine.child.ChainOrigins;
import dev.anabranch.engine.child.ChildResults;
import dev.anabranch.engine.child.InheritedChildren;
import dev.anabranch.engine.child.ParentClosePolicies;
import dev.anabranch.engine.child.Suspensions;
import dev.anabranch.engine.message.ExternalCommandHandler;
import dev.anabranch.engine.request.RequestTable;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.StateSizeLimit;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.task.EventReferences;
import dev.anabranch.engine.task.WorkflowTaskFailures;
import dev.anabranch.engine.task.WorkflowTaskHandler;
import dev.anabranch.engine.task.WorkflowTaskScheduler;
import dev.anabranch.engine.update.UpdateHandler;
import dev.anabranch.engine.update.UpdateIndex;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.engine.versioning.OverrideHandler;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.PendingChild;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.Lineage;
import dev.anabranch.protocol.transition.RunStarted;
import dev.anabranch.protocol.transition.SignalBacklog;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.failure.v1.ResetWorkflowFailureInfo;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionUnpausedEventAttributes;
import io.temporal.api.workflow.v1.PostResetOperation;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Starts a new run from a prefix of an earlier run's history.
 *
 * <p>A reset is not a fork: it extends the branch. The prefix is copied into the transition and
 * folded by the usual appliers, so the new run does not depend on the base run being retained.
 */
public final class ResetHandler {
  private static final int REOPENING_RESERVE_BYTES = 8 << 20;

  private ResetHandler() {}

  /**
   * Returns the ID of the new run. {@code table} must have the request's {@link InputIds#forStart}.
   */
  public static String reset(
      Decision decision,
      ResetWorkflowExecutionRequest request,
      ResetBase base,
      RequestTable table) {
    if (request.getRequestId().isEmpty()) {
      throw Errors.createInvalidArgument("RequestId is not set on request.");
    }
    StartResult earlierResult =
        StartIndex.findResult(decision.getState(), request.getRequestId(), table);
    if (earlierResult != null) {
      return earlierResult.runId();
    }
    if (!request.getPostResetOperationsList().stream()
        .allMatch(PostResetOperation::hasUpdateWorkflowOptions)) {
      throw Errors.createInvalidArgument(
          "PostResetOperations supports only update_workflow_options.");
    }
    long finishEventId = request.getWorkflowTaskFinishEventId();
    if (finishEventId <= 1 || finishEventId > base.events().size()) {
      throw Errors.createInvalidArgument(
          "Workflow task finish ID must be > 1 && <= workflow last event ID: it is %d, and the"
              + " last event ID is %d.",
          finishEventId, base.events().size());
    }
    int inheritedCount = (int) finishEventId - 1;
    checkReplayable(base.events().subList(0, inheritedCount));
    List<HistoryEvent> skippedEvents =
        new ArrayList<>(base.events().subList(inheritedCount, base.events().size()));
    skippedEvents.addAll(base.laterEvents());
    RunState previous = decision.getRun();
    if (base.reachesCurrentRun()) {
      skippedEvents.addAll(previous.getBufferedEventsList());
    }
    beginRun(
        decision,
        base.run(),
        base.events(),
        inheritedCount,
        request.getRequestId(),
        request.getReason(),
        createBacklog(request, base, inheritedCount),
        /* canScheduleTask= */ false);
    reapplyEvents(decision, request, skippedEvents);
    OverrideHandler.copyOverrideToResetRun(decision, previous);
    for (PostResetOperation operation : request.getPostResetOperationsList()) {
      var update = operation.getUpdateWorkflowOptions();
      OverrideHandler.changeOptions(
          decision,
          update.getWorkflowExecutionOptions(),
          update.getUpdateMask(),
          request.getIdentity());
    }
    WorkflowTaskScheduler.scheduleTask(decision);
    if (Runs.isOpen(previous)) {
      UpdateHandler.refuseReinjectedUpdates(decision, previous);
    }
    return decision.getRun().getRunId();
  }

  /** Release 0.4.0 failed a task without starting it, in a reset to an event of a pause. */
  private static void checkReplayable(List<HistoryEvent> inheritedEvents) {
    for (HistoryEvent event : inheritedEvents) {
      if (event.hasWorkflowTaskFailedEventAttributes()
          && event.getWorkflowTaskFailedEventAttributes().getStartedEventId() == 0) {
        throw Errors.createInvalidArgument(
            "No worker can replay event %1$d, which fails a workflow task that has not started."
                + " Reset to event %1$d or an earlier one.",
            event.getEventId());
      }
    }
  }

  private static SignalBacklog createBacklog(
      ResetWorkflowExecutionRequest request, ResetBase base, int inheritedCount) {
    if (!includesSignals(request)) {
      return createEmptyBacklog(base.events().subList(0, inheritedCount));
    }
    long signalCount = countSignals(base.events()) + countSignals(base.laterEvents());
    return SignalBacklog.newBuilder()
        .setSourceRunId(base.backlog().sourceRunId())
        .setStartIndex(signalCount - base.backlog().signalCount())
        .build();
  }

  private static SignalBacklog createEmptyBacklog(List<HistoryEvent> copiedEvents) {
    return SignalBacklog.newBuilder().setStartIndex(countSignals(copiedEvents)).build();
  }

  private static long countSignals(List<HistoryEvent> events) {
    return events.stream()
        .filter(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .count();
  }

  /** Returns whether the reset run gets {@code event} if that follows the reset point. */
  public static boolean isReapplied(ResetWorkflowExecutionRequest request, HistoryEvent event) {
    return OverrideHandler.isOverrideChange(event)
        || (includesSignals(request) && event.hasWorkflowExecutionSignaledEventAttributes())
        || (includesUpdates(request) && Updates.findRequest(event) != null);
  }

  /** Returns whether {@code request} reads {@code event} of its base run. */
  public static boolean isRequired(ResetWorkflowExecutionRequest request, HistoryEvent event) {
    long finishEventId = request.getWorkflowTaskFinishEventId();
    return event.getEventId() < finishEventId
        || isReapplied(request, event)
        || ((EventReferences.isChildOutcome(event)
                || event.hasChildWorkflowExecutionStartedEventAttributes())
            && EventReferences.getInitiatingEventId(event) < finishEventId);
  }

  /** Returns whether one transition holds the history of {@code run}, and a page of signals. */
  public static boolean isResettable(RunState run) {
    return run.getHistorySizeBytes()
        <= StateSizeLimit.MAX_TRANSITION_BYTES - REOPENING_RESERVE_BYTES;
  }

  /**
   * Resets the closed current run to its last workflow task, or starts it again if it had none. The
   * caller schedules the next task.
   */
  public static void reopenRun(Decision decision, ResetBase base, String reason) {
    List<HistoryEvent> events = base.events();
    RunState run = decision.getRun();
    checkArgument(
        events.size() == run.getNextEventId() - 1,
        "Run %s has %s events, but %s were passed",
        run.getRunId(),
        run.getNextEventId() - 1,
        events.size());
    int inheritedCount = events.size();
    while (inheritedCount > 0 && !isUnfinishedTask(events.get(inheritedCount - 1))) {
      inheritedCount--;
    }
    if (inheritedCount == 0) {
      restartRun(decision, events.getFirst(), createEmptyBacklog(events));
      reapplyEvents(decision, ResetWorkflowExecutionRequest.getDefaultInstance(), events);
      return;
    }
    inheritedCount = includeUnhandledOutcomes(events, inheritedCount);
    beginRun(
        decision,
        base.run(),
        events,
        inheritedCount,
        run.getOrigin().getRequestId(),
        reason,
        createEmptyBacklog(events),
        /* canScheduleTask= */ true);
    reapplyEvents(
        decision,
        ResetWorkflowExecutionRequest.getDefaultInstance(),
        events.subList(inheritedCount, events.size()));
  }

  /**
   * Returns the number of events to copy. If the task that ends at {@code taskEventId} never
   * completed, later outcomes belong to commands that will not be repeated, and are copied too.
   */
  private static int includeUnhandledOutcomes(List<HistoryEvent> events, int taskEventId) {
    int inheritedCount = taskEventId;
    // The last event closes the run.
    for (int index = taskEventId; index < events.size() - 1; index++) {
      HistoryEvent event = events.get(index);
      if (event.hasWorkflowTaskCompletedEventAttributes()) {
        return taskEventId;
      }
      if (!isReapplied(ResetWorkflowExecutionRequest.getDefaultInstance(), event)
          && !event.hasWorkflowTaskFailedEventAttributes()
          && !event.hasWorkflowTaskTimedOutEventAttributes()) {
        inheritedCount = index + 1;
      }
    }
    return inheritedCount;
  }

  /** Starts a copy of the current run, which closed during its start delay. The delay continues. */
  private static void restartRun(
      Decision decision, HistoryEvent startedEvent, SignalBacklog backlog) {
    RunState closedRun = decision.getRun();
    String runId = decision.generateUuid();
    StartIndex.appendOrigin(
        decision,
        createOrigin(decision, closedRun, runId, closedRun.getOrigin().getRequestId(), backlog));
    long delayMillis =
        Math.max(0, Runs.getExecutionTimeMillis(closedRun) - decision.getTimeMillis());
    HistoryEvent.Builder event = decision.stampEvent(startedEvent.toBuilder());
    var attributes =
        event
            .getWorkflowExecutionStartedEventAttributesBuilder()
            .setOriginalExecutionRunId(runId)
            .setFirstWorkflowTaskBackoff(Times.toDuration(delayMillis));
    RunTimeouts.setExpirationTime(attributes, decision.getTimeMillis() + delayMillis);
    decision.appendEvent(event);
  }

  private static RunStarted.Builder createOrigin(
      Decision decision, RunState baseRun, String runId, String requestId, SignalBacklog backlog) {
    RunStarted baseOrigin = baseRun.getOrigin();
    RunStarted.Builder origin = RunStarted.newBuilder();
    UpdateIndex.inheritScope(origin, baseRun);
    return origin
        .setRunId(runId)
        .setRequestId(requestId)
        .setFirstRequestId(
            baseOrigin.getFirstRequestId().isEmpty()
                ? baseOrigin.getRequestId()
                : baseOrigin.getFirstRequestId())
        .setRootVersion(decision.getFailoverVersion())
        .setLineage(Lineage.newBuilder().setOriginRunId(runId))
        .setParentMessageId(baseRun.getOrigin().getParentMessageId())
        .setSignalBacklog(backlog);
  }

  private static boolean isUnfinishedTask(HistoryEvent event) {
    return event.hasWorkflowTaskStartedEventAttributes()
        || event.hasWorkflowTaskScheduledEventAttributes();
  }

  private static void beginRun(
      Decision decision,
      RunState baseRun,
      List<HistoryEvent> baseEvents,
      int inheritedCount,
      String requestId,
      String reason,
      SignalBacklog backlog,
      boolean canScheduleTask) {
    if (Suspensions.isSuspended(decision.getState())
        || Suspensions.isSuspended(decision.getState(), ChainOrigins.getStartId(baseRun))) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "Workflow %s cannot be reset while it is suspended: its start was rolled back after a failover."
              .formatted(decision.getWorkflowId()));
    }
    List<HistoryEvent> inheritedEvents = baseEvents.subList(0, inheritedCount);
    List<PendingChild> abandonedChildren = terminateCurrentRun(decision, baseRun, reason);
    String runId = decision.generateUuid();
    RunStarted.Builder origin =
        createOrigin(decision, baseRun, runId, requestId, backlog)
            .setBaseRunId(baseRun.getRunId())
            .setBaseEventId(inheritedEvents.size());
    StartIndex.appendOrigin(decision, origin);
    for (HistoryEvent event : inheritedEvents) {
      decision.appendRecord(TransitionRecord.newBuilder().setInheritedEvent(event));
    }
    endInheritedPause(decision, reason);
    if (canScheduleTask && !decision.getRun().hasWorkflowTask()) {
      WorkflowTaskScheduler.scheduleTask(decision);
    }
    failInheritedTask(decision, inheritedEvents, reason);
    List<HistoryEvent> allBaseEvents =
        Stream.concat(baseEvents.stream(), baseRun.getBufferedEventsList().stream()).toList();
    InheritedChildren.identifyChildren(decision, baseRun, allBaseEvents);
    ParentClosePolicies.closeChildrenExceptPending(decision, abandonedChildren);
    InheritedChildren.reconnectChildren(decision, baseRun, allBaseEvents);
    ExternalCommandHandler.resendPendingRequests(decision, inheritedEvents);
  }

  /** Returns the children that the run leaves. Its parent waits on for the new run. */
  private static List<PendingChild> terminateCurrentRun(
      Decision decision, RunState baseRun, String reason) {
    if (!decision.hasOpenRun()) {
      return List.of();
    }
    WorkflowTaskFailures.failTask(decision, WORKFLOW_TASK_FAILED_CAUSE_FORCE_CLOSE_COMMAND);
    RunState run = decision.getRun();
    decision.appendEvent(TerminateHandler.createEvent(decision, reason));
    if (!run.getOrigin().getParentMessageId().equals(baseRun.getOrigin().getParentMessageId())) {
      ChildResults.reportToParent(decision);
    }
    return run.getChildrenList();
  }

  private static void endInheritedPause(Decision decision, String reason) {
    if (decision.getRun().hasPause()) {
      decision.appendEvent(
          decision
              .createEvent(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UNPAUSED)
              .setWorkerMayIgnore(true)
              .setWorkflowExecutionUnpausedEventAttributes(
                  WorkflowExecutionUnpausedEventAttributes.newBuilder()
                      .setIdentity(Runs.SERVER_IDENTITY)
                      .setReason(reason)));
    }
  }

  private static void failInheritedTask(
      Decision decision, List<HistoryEvent> inheritedEvents, String reason) {
    RunState run = decision.getRun();
    if (!run.hasWorkflowTask()) {
      throw Errors.createInvalidArgument(
          "Can only reset workflow to event ID in range [WorkflowTaskScheduled +1,"
              + " WorkflowTaskStarted + 1]: %d",
          inheritedEvents.size() + 1);
    }
    WorkflowTaskHandler.startTask(decision, Runs.SERVER_IDENTITY, "", /* fromStickyQueue= */ false);
    checkState(
        Runs.hasStartedTask(decision.getRun()),
        "The inherited workflow task of run %s has not started",
        run.getRunId());
    var attributes =
        WorkflowTaskFailures.createServerAttributes(WORKFLOW_TASK_FAILED_CAUSE_RESET_WORKFLOW)
            .setFailure(
                Failure.newBuilder()
                    .setMessage(reason)
                    .setResetWorkflowFailureInfo(ResetWorkflowFailureInfo.getDefaultInstance()))
            .setBaseRunId(run.getOrigin().getBaseRunId())
            .setNewRunId(run.getRunId())
            .setForkEventVersion(inheritedEvents.getLast().getVersion());
    decision.appendEvent(WorkflowTaskFailures.createFailedEvent(decision, attributes));
  }

  /** The reapplied inputs need no new receipts: their IDs are already on this branch. */
  private static void reapplyEvents(
      Decision decision, ResetWorkflowExecutionRequest request, List<HistoryEvent> events) {
    for (HistoryEvent event : events) {
      if (OverrideHandler.isOverrideChange(event)
          || (includesSignals(request) && event.hasWorkflowExecutionSignaledEventAttributes())) {
        decision.appendEvent(decision.stampEvent(event.toBuilder()));
      } else if (includesUpdates(request)) {
        UpdateHandler.reapplyEvent(decision, event);
      }
    }
    UpdateIndex.recordUpdatesOfResetRun(decision);
  }

  /** Returns whether {@code request} reapplies the signals after its reset point. */
  public static boolean includesSignals(ResetWorkflowExecutionRequest request) {
    return request.getResetReapplyType() != RESET_REAPPLY_TYPE_NONE
        && !request.getResetReapplyExcludeTypesList().contains(RESET_REAPPLY_EXCLUDE_TYPE_SIGNAL);
  }

  private static boolean includesUpdates(ResetWorkflowExecutionRequest request) {
    return request.getResetReapplyType() != RESET_REAPPLY_TYPE_NONE
        && request.getResetReapplyType() != RESET_REAPPLY_TYPE_SIGNAL
        && !request.getResetReapplyExcludeTypesList().contains(RESET_REAPPLY_EXCLUDE_TYPE_UPDATE);
  }
}
