package dev.anabranch.server.api.batch;

import static io.temporal.api.enums.v1.ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_BUSY_WORKFLOW;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.frontend.RetryAtClient;
import dev.anabranch.protocol.job.BatchSegment;
import dev.anabranch.protocol.job.BatchTarget;
import dev.anabranch.protocol.job.TargetStatus;
import dev.anabranch.server.api.frontend.ServerCallOptions;
import dev.anabranch.server.api.job.Job;
import dev.anabranch.server.api.job.JobIntents;
import dev.anabranch.server.api.job.ServerCalls;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import java.util.concurrent.CompletableFuture;

/**
 * Applies the operation of a batch to one target. The request ID depends only on the job and the
 * workflow, so a repetition has no second effect. The call is answered once its effect is
 * confirmed.
 */
record TargetCall(
    ServerCalls calls, TargetInspector inspector, JobIntents intents, Job job, BatchTarget target) {
  enum Outcome {
    COMPLETED,
    FAILED,
    /** The call had no effect, because this workflow is busy or can be stranded. */
    DEFERRED,
    /** The site refused the call, or its effect is unknown. */
    UNANSWERED
  }

  /** {@code reason} is the message of the call's error, or empty. */
  record Result(Outcome outcome, String reason) {}

  CompletableFuture<Result> applyOperation(InspectionWindow window) {
    return window
        .runInspection(this::inspectTarget)
        .thenCompose(status -> applyToRun(status, /* isConfirmed= */ false))
        .thenApply(
            outcome ->
                new Result(
                    outcome,
                    outcome == Outcome.DEFERRED
                        ? "Its start can be stranded at another site."
                        : ""))
        .exceptionally(
            failure -> {
              ApiException error = Futures.requireApiException(failure);
              return new Result(classifyFailure(error), error.getStatus().getMessage());
            });
  }

  private CompletableFuture<TargetStatus> inspectTarget() {
    return inspector.inspectTarget(
        job.definition().getBatch().getNamespace(),
        job.progress().getBatch(),
        BatchSegment.getDefaultInstance(),
        target);
  }

  private CompletableFuture<Outcome> applyToRun(TargetStatus status, boolean isConfirmed) {
    StartBatchOperationRequest batch = job.definition().getBatch();
    boolean isStop =
        batch.hasTerminationOperation()
            || batch.hasCancellationOperation()
            || batch.hasDeletionOperation();
    boolean isNamedRun =
        batch.getVisibilityQuery().isEmpty() && !target.getExecution().getRunId().isEmpty();
    if (status.getIsLaterChain() && !isNamedRun) {
      return confirmAbsence(status, isConfirmed);
    }
    if (isStop && status.getMayBeOpened()) {
      // A stop without a run ID leaves a marker, so that no earlier request opens a run.
      return callWorkflow(target, status);
    }
    if (status.getMayArrive()) {
      return completedFuture(Outcome.DEFERRED);
    }
    // A reset would terminate a run that the query did not select, or undo a termination.
    boolean isObsolete =
        status.getIsReplaced()
            && batch.hasResetOperation()
            && !batch.getVisibilityQuery().isEmpty();
    return status.hasRun() && !isObsolete
        ? callWorkflow(status.getRun(), status)
        : confirmAbsence(status, isConfirmed);
  }

  /**
   * An earlier call can have ended the run, without a confirmation. The confirmation covers the
   * branch that wins by then, so the target is inspected again after it.
   */
  private CompletableFuture<Outcome> confirmAbsence(TargetStatus status, boolean isConfirmed) {
    if (isConfirmed) {
      return completedFuture(Outcome.COMPLETED);
    }
    return intents
        .confirmWorkflow(
            job.definition().getBatch().getNamespace(), target.getExecution().getWorkflowId())
        .thenCompose(_ -> inspectTarget())
        .thenCompose(
            current -> applyToRun(current, current.getChainToken().equals(status.getChainToken())));
  }

  private CompletableFuture<Outcome> callWorkflow(BatchTarget run, TargetStatus status) {
    return resolveRequestId()
        .thenCompose(
            requestId ->
                new BatchOperations(
                        calls.withOptions(new ServerCallOptions(requestId, status.getChainToken())),
                        job.definition().getBatch())
                    .applyToTarget(run, requestId)
                    .thenApply(_ -> Outcome.COMPLETED));
  }

  /** As in Temporal, a run that is gone counts as completed. */
  private static Outcome classifyFailure(ApiException error) {
    if (ServerCalls.isPermanentFailure(error)) {
      return error.getCode() == Code.NOT_FOUND ? Outcome.COMPLETED : Outcome.FAILED;
    }
    ApiException busy = Errors.createResourceExhausted(RESOURCE_EXHAUSTED_CAUSE_BUSY_WORKFLOW, "");
    return error.hasDetail(RetryAtClient.class)
            || error.getStatus().getDetailsList().containsAll(busy.getStatus().getDetailsList())
        ? Outcome.DEFERRED
        : Outcome.UNANSWERED;
  }

  /**
   * A job from before format version 3 derives request IDs from run IDs. A repeated page can select
   * a successor, which therefore gets the request ID of the run that was open at the cutoff.
   */
  private CompletableFuture<String> resolveRequestId() {
    WorkflowExecution run = target.getExecution();
    boolean canBeSuccessor = target.getIsOpen() && !run.getRunId().equals(target.getFirstRunId());
    if (job.definition().getDerivesIdsFromWorkflow() || !canBeSuccessor) {
      return completedFuture(deriveRequestId());
    }
    return new EarlierBatches(
            calls, job.definition().getBatch().getNamespace(), job.progress().getBatch())
        .findRunAtCutoff(run.getWorkflowId())
        .thenApply(earlier -> earlier.map(WorkflowExecutionInfo::getExecution).orElse(run))
        .thenApply(earlier -> job.deriveRequestId(run.getWorkflowId() + "/" + earlier.getRunId()));
  }

  /**
   * An open run has the ID of its workflow. A call to any other run must not count as a duplicate
   * of that one. A reset replaces its run, so it has the ID of the chain.
   */
  private String deriveRequestId() {
    WorkflowExecution run = target.getExecution();
    String suffix = run.getRunId();
    if (job.definition().getDerivesIdsFromWorkflow() && !target.getFirstRunId().isEmpty()) {
      if (job.definition().getBatch().hasResetOperation()) {
        suffix = target.getFirstRunId();
      } else if (target.getIsOpen()) {
        suffix = "";
      }
    }
    return job.deriveRequestId(run.getWorkflowId() + "/" + suffix);
  }
}
