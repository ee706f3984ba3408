package dev.anabranch.engine.task;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_UNHANDLED_COMMAND;
import static java.util.Objects.requireNonNull;

import dev.anabranch.engine.run.HistoryLimit;
import dev.anabranch.engine.run.TerminateHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.engine.update.UpdateMessageHandler;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.engine.versioning.VersioningDescriptions;
import dev.anabranch.protocol.state.PendingWorkflowTask;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.transition.StickyQueue;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowTaskCompletedEventAttributes;
import io.temporal.api.history.v1.WorkflowTaskFailedEventAttributes;
import io.temporal.api.taskqueue.v1.StickyExecutionAttributes;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import java.util.List;

/**
 * Completes a workflow task. The Completed event, one event per command and the buffered events
 * enter the history in that order. If any command is invalid, none takes effect and the task fails.
 */
public final class WorkflowTaskCompletionHandler {
  private static final long DEFAULT_STICKY_TIMEOUT_MILLIS = 5_000;
  private static final int MAX_EVENT_COUNT_IN_DISCARDED_TASK = 10;

  private WorkflowTaskCompletionHandler() {}

  public static WorkflowTaskCompletion handleCompletion(
      Decision decision, TaskToken token, RespondWorkflowTaskCompletedRequest request) {
    PendingWorkflowTask task = WorkflowTaskHandler.requireStartedTask(decision, token);
    checkRequest(request, decision.getLimits());
    if (repeatsPreviousTask(decision.getRun(), request)) {
      return refuseQueryTask(decision);
    }
    int recordCount = decision.getRecordCount();
    try {
      return isDiscardable(decision.getRun(), request)
          ? discardTask(decision, request)
          : completeTask(decision, request);
    } catch (CommandException e) {
      decision.truncateRecords(recordCount);
      return rejectCompletion(decision, task, request, e);
    }
  }

  /**
   * Returns whether a task that delivered only queries has commands. No event precedes it, so its
   * worker has run the previous task as part of it, and has decided otherwise than the history.
   */
  private static boolean repeatsPreviousTask(
      RunState run, RespondWorkflowTaskCompletedRequest request) {
    return resemblesHeartbeat(run, request)
        && (request.getCommandsCount() > 0 || request.getForceCreateNewWorkflowTask());
  }

  /** Returns whether the started task delivered only queries, and follows a Completed event. */
  public static boolean resemblesHeartbeat(
      RunState run, RespondWorkflowTaskCompletedRequest request) {
    PendingWorkflowTask task = run.getWorkflowTask();
    return WorkflowTaskScheduler.isTransient(task)
        && task.getAttempt() == 1
        && run.getNextEventId() == run.getPreviousStartedEventId() + 2
        && Updates.getDeliveredUpdateIds(run).isEmpty()
        && request.getMessagesCount() == 0;
  }

  /** The error makes the worker evict the run. A query that still waits asks for another task. */
  private static WorkflowTaskCompletion refuseQueryTask(Decision decision) {
    WorkflowTaskFailures.discardSpeculativeTask(decision);
    if (EventBuffer.flushEvents(decision)) {
      WorkflowTaskScheduler.scheduleTask(decision);
    }
    scheduleTaskForUpdates(decision);
    return new WorkflowTaskCompletion(
        Errors.createNotFound(
            "Workflow task not found: it only carried queries, and its commands are discarded."),
        List.of(),
        0);
  }

  private static void checkRequest(
      RespondWorkflowTaskCompletedRequest request, WorkflowLimits limits) {
    limits.checkIdLength("Identity", request.getIdentity());
    limits.checkIdLength(
        "StickyTaskQueue", request.getStickyAttributes().getWorkerTaskQueue().getName());
    if (request.getCommandsCount() > limits.maxHistoryEventCount()) {
      throw Errors.createInvalidArgument(
          "Command count exceeds the history limit: %d commands, limit %d.",
          request.getCommandsCount(), limits.maxHistoryEventCount());
    }
  }

  private static WorkflowTaskCompletion completeTask(
      Decision decision, RespondWorkflowTaskCompletedRequest request) {
    List<String> deliveredUpdateIds = Updates.getDeliveredUpdateIds(decision.getRun());
    WorkflowTaskScheduler.storeTransientEvents(decision);
    long completedEventId = decision.appendEvent(createCompletedEvent(decision, request));
    WorkflowTaskScheduler.setStickyQueue(decision, toStickyQueue(request.getStickyAttributes()));
    CommandDispatcher dispatcher =
        new CommandDispatcher(decision, request, completedEventId, deliveredUpdateIds);
    dispatcher.executeCommands();
    if (!dispatcher.hasClosedRun()) {
      boolean hasFlushedEvents = EventBuffer.flushEvents(decision);
      String exceededLimit = HistoryLimit.describeExcess(decision);
      if (exceededLimit != null) {
        TerminateHandler.terminateByServer(decision, exceededLimit);
        return new WorkflowTaskCompletion(
            Errors.createInvalidArgument("%s", exceededLimit), List.of(), 0);
      }
      if (hasFlushedEvents || request.getForceCreateNewWorkflowTask()) {
        WorkflowTaskScheduler.scheduleTask(decision);
      }
      scheduleTaskForUpdates(decision);
    }
    return new WorkflowTaskCompletion(null, dispatcher.getEagerActivityEventIds(), 0);
  }

  /**
   * A speculative task that only answered queries or rejected updates leaves nothing in the
   * history.
   */
  private static boolean isDiscardable(RunState run, RespondWorkflowTaskCompletedRequest request) {
    PendingWorkflowTask task = run.getWorkflowTask();
    if (!WorkflowTaskScheduler.isTransient(task)
        || task.getAttempt() > 1
        || request.getCommandsCount() > 0
        || request.getForceCreateNewWorkflowTask()
        || !UpdateMessageHandler.areAllRejections(request.getMessagesList())) {
      return false;
    }
    long commandEventCount = run.getNextEventId() - run.getPreviousStartedEventId() - 2;
    return commandEventCount == 0
        || (request.getCapabilities().getDiscardSpeculativeWorkflowTaskWithEvents()
            && (commandEventCount <= MAX_EVENT_COUNT_IN_DISCARDED_TASK
                || WorkflowTaskScheduler.isQueryTask(run)));
  }

  private static WorkflowTaskCompletion discardTask(
      Decision decision, RespondWorkflowTaskCompletedRequest request) {
    List<String> deliveredUpdateIds = Updates.getDeliveredUpdateIds(decision.getRun());
    WorkflowTaskScheduler.discardTransientTask(decision, /* failed= */ false);
    WorkflowTaskScheduler.setStickyQueue(decision, toStickyQueue(request.getStickyAttributes()));
    new UpdateMessageHandler(decision, request, deliveredUpdateIds).handleRemainingMessages();
    if (EventBuffer.flushEvents(decision)) {
      WorkflowTaskScheduler.scheduleTask(decision);
    }
    scheduleTaskForUpdates(decision);
    return new WorkflowTaskCompletion(
        null, List.of(), decision.getRun().getPreviousStartedEventId());
  }

  private static WorkflowTaskCompletion rejectCompletion(
      Decision decision,
      PendingWorkflowTask task,
      RespondWorkflowTaskCompletedRequest request,
      CommandException exception) {
    String message = requireNonNull(exception.getMessage());
    // A repeated invalid command is left to time out, which paces the retries.
    if (task.getAttempt() == 1
        || exception.getFailedCause() == WORKFLOW_TASK_FAILED_CAUSE_UNHANDLED_COMMAND) {
      var attributes =
          WorkflowTaskFailedEventAttributes.newBuilder()
              .setCause(exception.getFailedCause())
              .setFailure(Errors.createServerFailure(message, /* nonRetryable= */ false))
              .setIdentity(request.getIdentity());
      WorkflowTaskFailures.retryTask(
          decision, WorkflowTaskFailures.createFailedEvent(decision, attributes));
    }
    return new WorkflowTaskCompletion(Errors.createInvalidArgument("%s", message), List.of(), 0);
  }

  private static void scheduleTaskForUpdates(Decision decision) {
    if (Updates.hasUnacceptedUpdate(decision.getRun())) {
      WorkflowTaskScheduler.scheduleSpeculativeTask(decision);
    }
  }

  private static HistoryEvent.Builder createCompletedEvent(
      Decision decision, RespondWorkflowTaskCompletedRequest request) {
    PendingWorkflowTask task = decision.getRun().getWorkflowTask();
    var attributes =
        WorkflowTaskCompletedEventAttributes.newBuilder()
            .setScheduledEventId(task.getScheduledEventId())
            .setStartedEventId(task.getStartedEventId())
            .setIdentity(request.getIdentity())
            .setBinaryChecksum(request.getBinaryChecksum());
    if (request.hasWorkerVersionStamp()) {
      attributes.setWorkerVersion(request.getWorkerVersionStamp());
    } else if (!request.getBinaryChecksum().isEmpty()) {
      // SDKs send an unversioned build ID as the checksum, and read it from here in a replay.
      attributes.getWorkerVersionBuilder().setBuildId(request.getBinaryChecksum());
    }
    VersioningDescriptions.describeWorker(decision, request, attributes);
    if (request.hasSdkMetadata()) {
      attributes.setSdkMetadata(request.getSdkMetadata());
    }
    if (request.hasMeteringMetadata()) {
      attributes.setMeteringMetadata(request.getMeteringMetadata());
    }
    return decision
        .createEvent(EVENT_TYPE_WORKFLOW_TASK_COMPLETED)
        .setWorkflowTaskCompletedEventAttributes(attributes);
  }

  private static StickyQueue toStickyQueue(StickyExecutionAttributes attributes) {
    String name = attributes.getWorkerTaskQueue().getName();
    if (name.isEmpty()) {
      return StickyQueue.getDefaultInstance();
    }
    long timeoutMillis = Times.toMillis(attributes.getScheduleToStartTimeout());
    return StickyQueue.newBuilder()
        .setName(name)
        .setScheduleToStartTimeoutMillis(
            timeoutMillis > 0 ? timeoutMillis : DEFAULT_STICKY_TIMEOUT_MILLIS)
        .build();
  }
}
