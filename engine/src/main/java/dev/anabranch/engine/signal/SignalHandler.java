package dev.anabranch.engine.signal;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
import static io.temporal.api.enums.v1.ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_BUSY_WORKFLOW;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_FAIL;

import com.google.common.collect.Iterables;
import dev.anabranch.engine.activity.MultiSiteSteps;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.run.StartRequests;
import dev.anabranch.engine.run.StartResult;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.engine.task.WorkflowTaskScheduler;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.InputReceipt;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionSignaledEventAttributes;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Handles signals from clients. The caller looks up {@link InputIds#forSignal} of the request ID on
 * the branch, and passes the result as {@code earlier}.
 */
public final class SignalHandler {
  private SignalHandler() {}

  /**
   * A duplicate succeeds without effect, even if the run has closed since. That of a late signal
   * delivers it if its run is open. Otherwise it fails with multi-site durability, under which a
   * success means that a run has the signal.
   */
  public static void signalWorkflow(
      Decision decision,
      SignalWorkflowExecutionRequest request,
      @Nullable InputOccurrence earlier) {
    checkRequest(request, decision.getLimits());
    String runId = request.getWorkflowExecution().getRunId();
    boolean isRunOpen =
        decision.hasOpenRun() && (runId.isEmpty() || runId.equals(decision.getRun().getRunId()));
    if (earlier != null && !(isLate(earlier) && isRunOpen)) {
      if (isLate(earlier) && MultiSiteSteps.coversEveryWrite(decision.getContext().settings())) {
        throw Errors.createFailedPrecondition(
            "No run has received the signal with request ID %s, and its run is closed. An earlier"
                + " attempt rolled back, and is stored as a late signal, which"
                + " `anabranch rollback deliver-signal` delivers.",
            request.getRequestId());
      }
      return;
    }
    RunState run = decision.requireOpenRun(runId);
    HistoryEvent.Builder event = createEvent(decision, request);
    checkSignalable(decision, run, event);
    EventBuffer.deliverInput(decision, event, createReceipt(decision, request, earlier).build());
  }

  public static StartResult signalWithStart(
      Decision decision,
      SignalWithStartWorkflowExecutionRequest request,
      @Nullable InputOccurrence earlier) {
    SignalWorkflowExecutionRequest signal = SignalWithStartRequests.toSignalRequest(request);
    StartWorkflowExecutionRequest start =
        StartRequests.validateRequest(decision, SignalWithStartRequests.toStartRequest(request));
    checkRequest(signal, decision.getLimits());

    if (start.getWorkflowIdConflictPolicy() == WORKFLOW_ID_CONFLICT_POLICY_FAIL) {
      throw Errors.createInvalidArgument(
          "Invalid WorkflowIDConflictPolicy: WORKFLOW_ID_CONFLICT_POLICY_FAIL is not supported for"
              + " this operation.");
    }
    if (earlier != null && !isLate(earlier)) {
      RunState deletedRun = decision.getState().getDeletedRun();
      boolean isDeleted =
          !decision.hasRun() || StartHandler.isStartedBy(deletedRun, request.getRequestId());
      RunState run = isDeleted ? deletedRun : decision.getRun();
      return StartResult.fromRun(run, StartHandler.isStartedBy(run, request.getRequestId()));
    }
    HistoryEvent.Builder event = createEvent(decision, signal);
    boolean startsRun = !decision.hasOpenRun() || StartHandler.terminatesOpenRun(start);
    if (startsRun) {
      StartHandler.beginChain(decision, start);
    } else {
      checkSignalable(decision, decision.getRun(), event);
    }
    EventBuffer.deliverInput(
        decision, event, createReceipt(decision, signal, earlier).setStart(start).build());
    if (!startsRun) {
      WorkflowTaskScheduler.skipFirstTaskBackoff(decision);
    }
    return StartResult.fromRun(decision.getRun(), startsRun);
  }

  public static boolean isLate(@Nullable InputOccurrence occurrence) {
    return occurrence != null
        && occurrence.getDisposition() == InputDisposition.INPUT_DISPOSITION_LATE;
  }

  /** Returns whether {@code run} has received as many signals as the limit allows. */
  public static boolean isAtSignalLimit(RunState run, WorkflowLimits limits) {

    int signalCount = run.getSignalCount();
    for (HistoryEvent event : run.getBufferedEventsList()) {
      if (event.hasWorkflowExecutionSignaledEventAttributes()) {
        signalCount++;
      }
    }
    return signalCount >= limits.raiseForRun(run).maxSignalCount();
  }

  /** Throws a retryable error while the run retries a close, so that signals cannot starve it. */
  public static void checkNotClosing(RunState run) {
    if (run.getCloseAttempted() && Runs.hasStartedTask(run)) {
      throw Errors.createResourceExhausted(
          RESOURCE_EXHAUSTED_CAUSE_BUSY_WORKFLOW,
          "workflow operation can not be applied because workflow is closing");
    }
  }

  /**
   * Throws a retryable error if the event {@code signal} would starve the run: while the run
   * retries a close, or if it would be the second in a row to fail a workflow task by overflowing
   * the buffer.
   */
  public static void checkBackpressure(RunState run, HistoryEvent.Builder signal) {
    checkNotClosing(run);
    if (run.getBufferOverflowed()
        && Runs.hasStartedTask(run)
        && EventBuffer.exceedsLimits(
            Iterables.concat(run.getBufferedEventsList(), List.of(signal.build())))) {
      throw Errors.createResourceExhausted(
          RESOURCE_EXHAUSTED_CAUSE_BUSY_WORKFLOW,
          "The buffer of the running workflow task is full: %d events."
              .formatted(run.getBufferedEventsCount()));
    }
  }

  private static void checkSignalable(
      Decision decision, RunState run, HistoryEvent.Builder signal) {
    WorkflowLimits limits = decision.getLimits();
    if (isAtSignalLimit(run, limits)) {
      throw Errors.createInvalidArgument(
          "exceeded workflow execution limit for signal events: limit %d per run",
          limits.maxSignalCount());
    }
    if (run.getHistorySizeBytes() > limits.raiseForRun(run).maxHistoryBytes()) {
      throw Errors.createInvalidArgument(
          "Workflow history size exceeds limit: %d bytes, limit %d.",
          run.getHistorySizeBytes(), limits.maxHistoryBytes());
    }
    checkBackpressure(run, signal);
  }

  private static void checkRequest(SignalWorkflowExecutionRequest request, WorkflowLimits limits) {
    limits.checkRequiredId("SignalName", request.getSignalName());
    limits.checkIdLength("RequestId", request.getRequestId());
    limits.checkIdLength("Identity", request.getIdentity());
    limits.checkPayloadSize("Input", request.getInput());
  }

  /** The delivery of a late signal is a new origin, so that it is re-injected if it rolls back. */
  private static InputReceipt.Builder createReceipt(
      Decision decision,
      SignalWorkflowExecutionRequest request,
      @Nullable InputOccurrence earlier) {
    String requestId =
        request.getRequestId().isEmpty() ? decision.generateUuid() : request.getRequestId();
    InputReceipt.Builder receipt =
        InputReceipt.newBuilder()
            .setInputId(InputIds.forSignal(requestId))
            .setTaskPosition(EventBuffer.getTaskPosition(decision));
    return earlier == null ? receipt : receipt.setOriginId(decision.getContext().transitionId());
  }

  private static HistoryEvent.Builder createEvent(
      Decision decision, SignalWorkflowExecutionRequest request) {
    var attributes =
        WorkflowExecutionSignaledEventAttributes.newBuilder()
            .setSignalName(request.getSignalName())
            .setIdentity(request.getIdentity())
            .setRequestId(request.getRequestId());
    Fields.copyIfPresent(request.hasInput(), request.getInput(), attributes::setInput);
    Fields.copyIfPresent(request.hasHeader(), request.getHeader(), attributes::setHeader);
    return decision
        .createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED)
        .addAllLinks(request.getLinksList())
        .setWorkflowExecutionSignaledEventAttributes(attributes);
  }
}
