package dev.anabranch.engine.run;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_OPTIONS_UPDATED;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_COMPLETED;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING;
import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_ALLOW_DUPLICATE_FAILED_ONLY;
import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE;
import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_TERMINATE_IF_RUNNING;

import com.google.rpc.Code;
import dev.anabranch.engine.child.ChainOrigins;
import dev.anabranch.engine.child.Orphans;
import dev.anabranch.engine.request.RequestTable;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.engine.task.WorkflowTaskScheduler;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.Lineage;
import dev.anabranch.protocol.transition.RunStarted;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.enums.v1.WorkflowIdReusePolicy;
import io.temporal.api.errordetails.v1.WorkflowExecutionAlreadyStartedFailure;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionOptionsUpdatedEventAttributes;
import io.temporal.api.workflow.v1.OnConflictOptions;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts a chain of runs, subject to the ID reuse and conflict policies. */
public final class StartHandler {
  private StartHandler() {}

  /** {@code table} must have {@link InputIds#forStart} of the request's ID. */
  public static StartResult startWorkflow(
      Decision decision, StartWorkflowExecutionRequest clientRequest, RequestTable table) {
    StartWorkflowExecutionRequest request = StartRequests.validateRequest(decision, clientRequest);
    StartResult earlierResult =
        StartIndex.findResult(decision.getState(), request.getRequestId(), table);
    if (earlierResult != null) {
      return earlierResult;
    }
    RunState run = decision.getRun();
    if (Runs.isOpen(run)
        && request.getWorkflowIdConflictPolicy() == WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING) {
      attachRequest(decision, request);
      return StartResult.fromRun(run, /* started= */ false);
    }
    beginChain(decision, request);
    WorkflowTaskScheduler.notifyWorkflow(decision);
    return StartResult.fromRun(decision.getRun(), /* started= */ true);
  }

  /** Returns the result of the request {@code requestId}, if it has resolved to {@code run}. */
  public static @Nullable StartResult findEarlierResult(RunState run, String requestId) {
    if (isTerminatedOrphan(run) && isStartedBy(run, requestId)) {
      // A schedule repeats the request only if the branch that terminated the run has lost.
      return null;
    }
    // This comes first, because a reopened run also has the request ID of the run that it copies.
    if (!requestId.isEmpty() && requestId.equals(run.getOrigin().getFirstRequestId())) {
      return new StartResult(
          Runs.getFirstRunId(run), Runs.getFirstRunId(run), true, run.getStatus());
    }
    if (isStartedBy(run, requestId)) {
      // A retry resolves to the run that the request started, also after it has continued as new.
      return new StartResult(
          run.getOrigin().getLineage().getOriginRunId(),
          Runs.getFirstRunId(run),
          true,
          run.getStatus());
    }
    return run.getAttachedRequestIdsList().contains(requestId)
        ? StartResult.fromRun(run, /* started= */ false)
        : null;
  }

  /** Returns whether the request {@code requestId} started or reset the chain of {@code run}. */
  public static boolean isStartedBy(RunState run, String requestId) {
    return !requestId.isEmpty() && requestId.equals(run.getOrigin().getRequestId());
  }

  /** Starts a run, but schedules no workflow task. Throws {@code ALREADY_EXISTS}. */
  public static void beginChain(Decision decision, StartWorkflowExecutionRequest request) {
    beginChain(
        decision,
        request,
        RunStarted.newBuilder()
            .setRunId(decision.generateUuid())
            .setRootVersion(decision.getFailoverVersion())
            .setIsSuspendable(ChainOrigins.namesSchedule(request.getSearchAttributes())),
        StartRequests.createStartedEvent(decision, request),
        TransitionRecord.newBuilder());
  }

  /**
   * As {@link #beginChain(Decision, StartWorkflowExecutionRequest)}, with a given run ID and
   * receipt.
   */
  public static void beginChain(
      Decision decision,
      StartWorkflowExecutionRequest request,
      RunStarted.Builder origin,
      HistoryEvent.Builder startedEvent,
      TransitionRecord.Builder record) {
    ApiException conflict = findConflict(decision, request);
    if (conflict != null) {
      throw conflict;
    }
    if (decision.hasOpenRun()) {
      TerminateHandler.terminateByServer(
          decision, "TerminateIfRunning WorkflowIdReusePolicy New RunID: " + origin.getRunId());
    }
    origin
        .setRequestId(request.getRequestId())
        .setLineage(Lineage.newBuilder().setOriginRunId(origin.getRunId()));
    startedEvent
        .getWorkflowExecutionStartedEventAttributesBuilder()
        .setWorkflowId(decision.getWorkflowId())
        .setOriginalExecutionRunId(origin.getRunId())
        .setFirstExecutionRunId(origin.getRunId());
    StartIndex.appendOrigin(decision, origin);
    decision.appendEvent(startedEvent, record);
  }

  /** Returns the error if the policies of {@code request} forbid replacing the current run. */
  public static @Nullable ApiException findConflict(
      Decision decision, StartWorkflowExecutionRequest request) {
    if (!decision.hasRun() || Orphans.isClosedOrphan(decision.getState())) {
      return null;
    }
    WorkflowIdReusePolicy reusePolicy = request.getWorkflowIdReusePolicy();
    if (decision.hasOpenRun()) {
      return terminatesOpenRun(request) ? null : createConflict(decision, "is already running", "");
    }
    if (reusePolicy == WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE) {
      return createConflict(
          decision, "already finished", " Workflow Id reuse policy: reject duplicate workflow Id.");
    }
    if (reusePolicy == WORKFLOW_ID_REUSE_POLICY_ALLOW_DUPLICATE_FAILED_ONLY
        && decision.getRun().getStatus() == WORKFLOW_EXECUTION_STATUS_COMPLETED) {
      return createConflict(
          decision,
          "already finished successfully",
          " Workflow Id reuse policy: allow duplicate workflow Id if last run failed.");
    }
    return null;
  }

  public static boolean terminatesOpenRun(StartWorkflowExecutionRequest request) {
    return request.getWorkflowIdConflictPolicy() == WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING
        || request.getWorkflowIdReusePolicy() == WORKFLOW_ID_REUSE_POLICY_TERMINATE_IF_RUNNING;
  }

  private static boolean isTerminatedOrphan(RunState run) {
    return RollbackTermination.ORPHAN.matchesEvent(run.getCloseEvent());
  }

  private static ApiException createConflict(Decision decision, String condition, String policy) {
    RunState run = decision.getRun();
    return new ApiException(
        Code.ALREADY_EXISTS,
        "Workflow execution %s. WorkflowId: %s, RunId: %s.%s"
            .formatted(condition, decision.getWorkflowId(), run.getRunId(), policy),
        WorkflowExecutionAlreadyStartedFailure.newBuilder()
            .setStartRequestId(run.getOrigin().getRequestId())
            .setRunId(run.getRunId())
            .setFirstExecutionRunId(Runs.getFirstRunId(run))
            .build());
  }

  private static void attachRequest(Decision decision, StartWorkflowExecutionRequest request) {
    OnConflictOptions options = request.getOnConflictOptions();
    if (!options.getAttachRequestId() && !options.getAttachLinks()) {
      return;
    }
    EventBuffer.addEvent(
        decision,
        decision
            .createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_OPTIONS_UPDATED)
            .setWorkerMayIgnore(true)
            .addAllLinks(options.getAttachLinks() ? request.getLinksList() : List.of())
            .setWorkflowExecutionOptionsUpdatedEventAttributes(
                WorkflowExecutionOptionsUpdatedEventAttributes.newBuilder()
                    .setAttachedRequestId(
                        options.getAttachRequestId() ? request.getRequestId() : "")));
    if (options.getAttachRequestId() && !request.getRequestId().isEmpty()) {
      StartIndex.recordResult(
          decision,
          request.getRequestId(),
          StartResult.fromRun(decision.getRun(), /* started= */ false),
          decision.getRun());
    }
  }
}
