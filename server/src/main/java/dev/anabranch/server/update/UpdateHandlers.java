package dev.anabranch.server.update;

import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DELIVERED;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.run.StartResult;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.update.UpdateHandler;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.state.PendingUpdate;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.workflow.LeaderCall;
import io.temporal.api.update.v1.UpdateRef;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateResponse;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Serves the update calls at the partition leader. */
final class UpdateHandlers {
  private UpdateHandlers() {}

  static CompletableFuture<UpdateWorkflowExecutionResponse> updateWorkflow(
      LeaderCall call, UpdateWorkflowExecutionRequest request) {
    return call.makeDecision(decision -> admitToFirstRun(decision, request))
        .thenCompose(
            run ->
                Updates.hasUpdate(run, getUpdateId(request))
                    ? completedFuture(run.getRunId())
                    : admitToLaterRun(call, request, Updates.getInputId(run, getUpdateId(request))))
        .thenCompose(runId -> awaitStage(call, request, runId));
  }

  static CompletableFuture<PollWorkflowExecutionUpdateResponse> pollUpdate(
      LeaderCall call, PollWorkflowExecutionUpdateRequest request) {
    UpdateRef reference = request.getUpdateRef();
    UpdateWaiter waiter =
        new UpdateWaiter(
            call, reference.getUpdateId(), request.getWaitPolicy().getLifecycleStage());
    return waiter
        .findUpdate(reference.getWorkflowExecution().getRunId())
        .thenApply(
            response -> {
              var poll =
                  PollWorkflowExecutionUpdateResponse.newBuilder()
                      .setUpdateRef(response.getUpdateRef())
                      .setStage(response.getStage());
              return (response.hasOutcome() ? poll.setOutcome(response.getOutcome()) : poll)
                  .build();
            });
  }

  static CompletableFuture<ExecuteMultiOperationResponse> updateWithStart(
      LeaderCall call, ExecuteMultiOperationRequest request) {
    StartWorkflowExecutionRequest start = request.getOperations(0).getStartWorkflow();
    UpdateWorkflowExecutionRequest update = request.getOperations(1).getUpdateWorkflow();
    return call.makeDecision(decision -> startAndAdmit(decision, start, update))
        .thenCompose(
            result ->
                awaitStage(call, update, result.runId())
                    .thenApply(response -> buildMultiOperationResponse(result, response)));
  }

  /** Admits the update, unless an earlier run of the chain may have received it. */
  private static RunState admitToFirstRun(
      Decision decision, UpdateWorkflowExecutionRequest request) {
    RunState run = decision.getRun();
    if (run.getOrigin().getLineage().getRunIndex() == 0
        || Updates.hasUpdate(run, getUpdateId(request))) {
      UpdateHandler.admitUpdate(decision, request);
    }
    return decision.getRun();
  }

  /**
   * Returns the run that has the update. Update IDs are unique per run, except that a request that
   * is repeated across a failover resolves to the run into which the original was re-injected.
   */
  private static CompletableFuture<String> admitToLaterRun(
      LeaderCall call, UpdateWorkflowExecutionRequest request, String inputId) {
    return call.updateWorkflow(
            List.of(inputId),
            update -> {
              Decision decision = update.getDecision();
              InputOccurrence original = update.findInput(inputId);
              if (original != null
                  && original.getReinjected()
                  && original.getDisposition() == INPUT_DISPOSITION_DELIVERED) {
                return findRunOfInput(call, original.getTransitionId());
              }
              UpdateHandler.admitUpdate(decision, request);
              return completedFuture(decision.getRun().getRunId());
            })
        .thenCompose(Function.identity());
  }

  private static CompletableFuture<String> findRunOfInput(LeaderCall call, TransitionId id) {
    Partition partition = call.getPartition();
    return partition
        .getSession()
        .awaitCommit()
        .thenCompose(_ -> partition.getHistoryReader().readTransition(call.getKey(), id))
        .thenApply(Transition::getRunId);
  }

  private static StartResult startAndAdmit(
      Decision decision,
      StartWorkflowExecutionRequest start,
      UpdateWorkflowExecutionRequest update) {
    RunState run = decision.getRun();
    boolean isRepeatedStart = StartHandler.isStartedBy(run, start.getRequestId());
    if (Updates.hasUpdate(run, getUpdateId(update))
        && (isRepeatedStart || !StartHandler.terminatesOpenRun(start))) {
      PendingUpdate pending = Updates.findPendingUpdate(run, getUpdateId(update));
      if (Runs.isOpen(run) || pending == null || isRepeatedStart) {
        return StartResult.fromRun(run, isRepeatedStart);
      }
    }
    StartResult result = MultiOperationErrors.runStart(() -> StartHandler.start(decision, start));
    return MultiOperationErrors.runUpdate(
        () -> {
          UpdateHandler.admitUpdate(decision, update);
          return StartResult.fromRun(decision.getRun(), result.started());
        });
  }

  private static CompletableFuture<UpdateWorkflowExecutionResponse> awaitStage(
      LeaderCall call, UpdateWorkflowExecutionRequest request, String runId) {
    return new UpdateWaiter(call, getUpdateId(request), request.getWaitPolicy().getLifecycleStage())
        .awaitAdmittedUpdate(runId);
  }

  private static ExecuteMultiOperationResponse buildMultiOperationResponse(
      StartResult start, UpdateWorkflowExecutionResponse update) {
    var response = ExecuteMultiOperationResponse.newBuilder();
    response
        .addResponsesBuilder()
        .getStartWorkflowBuilder()
        .setRunId(start.runId())
        .setFirstExecutionRunId(start.firstRunId())
        .setStarted(start.started())
        .setStatus(start.status());
    response.addResponsesBuilder().setUpdateWorkflow(update);
    return response.build();
  }

  private static String getUpdateId(UpdateWorkflowExecutionRequest request) {
    return request.getRequest().getMeta().getUpdateId();
  }
}
