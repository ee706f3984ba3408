package dev.anabranch.server.api.update;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.rpc.Code;
import dev.anabranch.engine.run.StartResult;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.update.UpdateDelivery;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.api.update.UpdateAdmission.Location;
import dev.anabranch.server.leader.workflow.LeaderCall;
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
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Serves the update calls at the partition leader.
 *
 * @param isRepeatOnly whether a request that the workflow lacks gets an empty response
 */
record UpdateHandlers(boolean isRepeatOnly) {
  /** SDKs generate such an update ID for each call whose caller has chosen none. */
  private static final Pattern RANDOM_UUID =
      Pattern.compile("[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}");

  CompletableFuture<UpdateWorkflowExecutionResponse> updateWorkflow(
      LeaderCall call, UpdateWorkflowExecutionRequest request) {
    return new UpdateAdmission(call, request, /* start= */ null, isRepeatOnly)
        .admitUpdate(
            UpdateWorkflowExecutionResponse.getDefaultInstance(),
            location ->
                requireNamedChain(call, request, location)
                    .thenCompose(_ -> awaitStage(call, request, location))
                    .thenApply(progress -> requireResponse(progress, request, location)))
        .exceptionallyCompose(failure -> checkRefusal(call, request, failure));
  }

  private static boolean namesOtherRun(UpdateWorkflowExecutionRequest request, String runId) {
    String namedRunId = request.getWorkflowExecution().getRunId();
    return !namedRunId.isEmpty() && !namedRunId.equals(runId);
  }

  /** An update moves only within its chain. Another chain can have an update with the same ID. */
  private static CompletableFuture<Location> requireNamedChain(
      LeaderCall call, UpdateWorkflowExecutionRequest request, Location location) {
    if (location.delivery() != null || !namesOtherRun(request, location.run().runId())) {
      return completedFuture(location);
    }
    String namedRunId = request.getWorkflowExecution().getRunId();
    return call.getPartition()
        .readRun(call.getKey(), namedRunId)
        .thenApply(namedRun -> Runs.getFirstRunId(namedRun).equals(location.run().firstRunId()))
        .exceptionallyCompose(
            failure ->
                ApiException.fromFailure(failure).getCode() == Code.NOT_FOUND
                    ? call.getPartition()
                        .readRun(call.getKey(), location.run().runId())
                        .thenApply(run -> followsDeletedRun(run, namedRunId, getUpdateId(request)))
                    : failedFuture(failure))
        .thenApply(
            isSameChain -> {
              if (!isSameChain) {
                throw Errors.createRunClosed();
              }
              return location;
            });
  }

  /** Throws {@code DATA_LOSS} if {@code run} has predecessors, and names no such one. */
  private static boolean followsDeletedRun(RunState run, String deletedRunId, String updateId) {
    if (run.getRunId().equals(Runs.getFirstRunId(run))) {
      return false;
    }
    if (deletedRunId.equals(run.getStart().getContinuedExecutionRunId())
        || deletedRunId.equals(run.getOrigin().getBaseRunId())
        || deletedRunId.equals(Runs.getFirstRunId(run))) {
      return true;
    }
    throw new ApiException(
        Code.DATA_LOSS,
        "Run %s is deleted or has never existed. Run %s has an update with the ID %s, which it can have taken over from that run. Repeat the request without a run ID to get its result."
            .formatted(deletedRunId, run.getRunId(), updateId));
  }

  static CompletableFuture<PollWorkflowExecutionUpdateResponse> pollUpdate(
      LeaderCall call, PollWorkflowExecutionUpdateRequest request) {
    UpdateRef reference = request.getUpdateRef();
    UpdateWaiter waiter =
        new UpdateWaiter(
            call, reference.getUpdateId(), request.getWaitPolicy().getLifecycleStage());
    String runId = reference.getWorkflowExecution().getRunId();
    return waiter
        .awaitUpdate(runId)
        .thenCompose(
            progress ->
                progress instanceof UpdateProgress.Missing
                    ? awaitUpdateOfChain(call, waiter, runId, reference.getUpdateId())
                    : completedFuture(progress))
        .exceptionallyCompose(
            failure ->
                checkMissingRun(
                    failure,
                    () -> awaitUpdateOfMissingRun(call, waiter, runId, reference.getUpdateId())))
        .thenApply(
            progress -> {
              UpdateWorkflowExecutionResponse response =
                  progress.requireResponse(
                      () ->
                          Errors.createNotFound(
                              "update \"%s\" not found".formatted(reference.getUpdateId())));
              var poll =
                  PollWorkflowExecutionUpdateResponse.newBuilder()
                      .setUpdateRef(response.getUpdateRef())
                      .setStage(response.getStage());
              return (response.hasOutcome() ? poll.setOutcome(response.getOutcome()) : poll)
                  .build();
            });
  }

  /**
   * A deletion can commit at any point of a wait, and SDKs report the error of a poll as that of
   * its update. So {@code NOT_FOUND} for a run stands only if {@code tableLookup} lacks the update
   * too.
   */
  private static CompletableFuture<UpdateProgress> checkMissingRun(
      Throwable failure, Supplier<CompletableFuture<UpdateProgress>> tableLookup) {
    ApiException error = ApiException.fromFailure(failure);
    if (error.getCode() != Code.NOT_FOUND) {
      throw error;
    }
    return tableLookup
        .get()
        .thenApply(
            progress -> {
              if (progress instanceof UpdateProgress.Missing) {
                throw error;
              }
              return progress;
            });
  }

  private static CompletableFuture<UpdateProgress> awaitUpdateOfMissingRun(
      LeaderCall call, UpdateWaiter waiter, String runId, String updateId) {
    return awaitUpdateOfChain(call, waiter, runId, updateId)
        .thenCompose(
            progress ->
                progress instanceof UpdateProgress.Missing && !runId.isEmpty()
                    ? awaitUpdateOfAnyChain(call, waiter, runId, updateId)
                    : completedFuture(progress));
  }

  /** Nothing maps a deleted run to its chain unless it is an origin, so it can be of any chain. */
  private static CompletableFuture<UpdateProgress> awaitUpdateOfAnyChain(
      LeaderCall call, UpdateWaiter waiter, String deletedRunId, String updateId) {
    return new NamedChainLookup(call, updateId)
        .listDeliveries()
        .thenCompose(deliveries -> awaitFirstUpdate(call, waiter, deliveries, deletedRunId));
  }

  /** Waits for the first of {@code deliveries} that {@code deletedRunId} can have received. */
  private static CompletableFuture<UpdateProgress> awaitFirstUpdate(
      LeaderCall call, UpdateWaiter waiter, List<UpdateDelivery> deliveries, String deletedRunId) {
    CompletableFuture<UpdateProgress> result = completedFuture(new UpdateProgress.Missing());
    for (UpdateDelivery delivery : deliveries) {
      result =
          result.thenCompose(
              progress ->
                  progress instanceof UpdateProgress.Found
                      ? completedFuture(progress)
                      : waiter
                          .findOriginalUpdate(delivery)
                          .thenCompose(other -> filterByDeletedRun(call, other, deletedRunId)));
    }
    return result;
  }

  /**
   * Returns {@code progress} only if its run has taken the update over from {@code deletedRunId}.
   */
  private static CompletableFuture<UpdateProgress> filterByDeletedRun(
      LeaderCall call, UpdateProgress progress, String deletedRunId) {
    if (!(progress instanceof UpdateProgress.Found found)) {
      return completedFuture(progress);
    }
    UpdateRef reference = found.response().getUpdateRef();
    return call.getPartition()
        .readRun(call.getKey(), reference.getWorkflowExecution().getRunId())
        .thenApply(
            run ->
                followsDeletedRun(run, deletedRunId, reference.getUpdateId())
                    ? progress
                    : new UpdateProgress.Missing());
  }

  /** Waits for the update in whichever run of the chain of {@code runId} has taken it. */
  private static CompletableFuture<UpdateProgress> awaitUpdateOfChain(
      LeaderCall call, UpdateWaiter waiter, String runId, String updateId) {
    return new NamedChainLookup(call, updateId)
        .findDelivery(runId)
        .thenCompose(
            delivery ->
                delivery
                    .map(waiter::findOriginalUpdate)
                    .orElseGet(() -> completedFuture(new UpdateProgress.Missing())));
  }

  /**
   * {@code NOT_FOUND} denies an effect, so it stands only if the named chain never took the update.
   * A request with a random ID that names none can have reached any chain, and so can one that
   * names a deleted run, whose chain is unknown.
   */
  private static CompletableFuture<UpdateWorkflowExecutionResponse> checkRefusal(
      LeaderCall call, UpdateWorkflowExecutionRequest request, Throwable failure) {
    String runId =
        request.getWorkflowExecution().getRunId().isEmpty()
            ? request.getFirstExecutionRunId()
            : request.getWorkflowExecution().getRunId();
    ApiException error = ApiException.fromFailure(failure);
    String updateId = getUpdateId(request);
    UpdateWaiter waiter =
        new UpdateWaiter(call, updateId, request.getWaitPolicy().getLifecycleStage());
    // The deleted run can be a reset run that had only reapplied the update.
    boolean isRunDeleted = error.getStatus().equals(waiter.createDeletedRunError().getStatus());
    if (error.getCode() != Code.NOT_FOUND && !isRunDeleted) {
      throw error;
    }
    UpdateProgress missing = new UpdateProgress.Missing();
    boolean canReachAnyChain = runId.isEmpty() && RANDOM_UUID.matcher(updateId).matches();
    return (runId.isEmpty() || isRunDeleted
            ? completedFuture(missing)
            : awaitUpdateOfChain(call, waiter, runId, updateId))
        .thenCompose(
            progress ->
                progress instanceof UpdateProgress.Missing
                    ? new NamedChainLookup(call, updateId)
                        .readRunOrItsId(runId)
                        .thenCompose(
                            run ->
                                run.hasStart()
                                        || request.getWorkflowExecution().getRunId().isEmpty()
                                    ? waiter.awaitEqualUpdate(
                                        request.getRequest(),
                                        canReachAnyChain ? null : run,
                                        missing)
                                    : awaitUpdateOfAnyChain(call, waiter, runId, updateId))
                    : completedFuture(progress))
        .thenApply(progress -> progress.requireResponse(() -> error));
  }

  CompletableFuture<ExecuteMultiOperationResponse> updateWithStart(
      LeaderCall call, ExecuteMultiOperationRequest request) {
    return attemptUpdateWithStart(call, request, /* isFirstAttempt= */ true);
  }

  /** A request that joined a run during the workflow task that closes it is attempted again. */
  private CompletableFuture<ExecuteMultiOperationResponse> attemptUpdateWithStart(
      LeaderCall call, ExecuteMultiOperationRequest request, boolean isFirstAttempt) {
    StartWorkflowExecutionRequest start = request.getOperations(0).getStartWorkflow();
    UpdateWorkflowExecutionRequest update = request.getOperations(1).getUpdateWorkflow();
    return new UpdateAdmission(call, update, start, isRepeatOnly)
        .admitUpdate(
            ExecuteMultiOperationResponse.getDefaultInstance(),
            location ->
                awaitStage(call, update, location)
                    .thenCompose(
                        progress ->
                            isFirstAttempt
                                    && !location.run().started()
                                    && progress instanceof UpdateProgress.Aborted
                                ? attemptUpdateWithStart(call, request, /* isFirstAttempt= */ false)
                                : completedFuture(
                                    buildMultiOperationResponse(
                                        location.run(),
                                        requireResponse(progress, update, location)))));
  }

  private static CompletableFuture<UpdateProgress> awaitStage(
      LeaderCall call, UpdateWorkflowExecutionRequest request, Location location) {
    UpdateWaiter waiter =
        new UpdateWaiter(call, getUpdateId(request), request.getWaitPolicy().getLifecycleStage());
    UpdateDelivery delivery = location.delivery();
    if (delivery == null) {
      return waiter
          .awaitUpdate(location.run().runId())
          .exceptionallyCompose(
              failure ->
                  checkMissingRun(
                      failure,
                      () ->
                          awaitUpdateOfChain(
                              call, waiter, location.originRunId(), getUpdateId(request))));
    }
    return waiter.findUpdateOfChain(
        delivery, location.run().firstRunId(), request.getWorkflowExecution().getRunId());
  }

  /** An admitted update is missing after a rollback, or once its rejection has expired. */
  private static UpdateWorkflowExecutionResponse requireResponse(
      UpdateProgress progress, UpdateWorkflowExecutionRequest request, Location location) {
    return progress.requireResponse(
        () ->
            location.isCurrentChain()
                ? new ApiException(
                    Code.UNAVAILABLE,
                    "Update %s must be sent again.".formatted(getUpdateId(request)))
                : Errors.createRunClosed());
  }

  private static ExecuteMultiOperationResponse buildMultiOperationResponse(
      StartResult start, UpdateWorkflowExecutionResponse update) {
    var response = ExecuteMultiOperationResponse.newBuilder();
    // The update can be in a successor of the run that the call has started.
    String runId = start.started() ? start.firstRunId() : start.runId();
    response
        .addResponsesBuilder()
        .setStartWorkflow(start.buildResponse().toBuilder().setRunId(runId));
    response.addResponsesBuilder().setUpdateWorkflow(update);
    return response.build();
  }

  private static String getUpdateId(UpdateWorkflowExecutionRequest request) {
    return request.getRequest().getMeta().getUpdateId();
  }
}
