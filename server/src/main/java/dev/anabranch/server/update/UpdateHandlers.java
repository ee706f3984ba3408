package dev.anabranch.server.update;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.rpc.Code;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.run.StartResult;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.update.UpdateHandler;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.state.PendingUpdate;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.workflow.LeaderCall;
import io.temporal.api.update.v1.UpdateRef;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateResponse;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionResponse;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves the update calls at the partition leader. */
final class UpdateHandlers {
  private sealed interface AdmissionAttempt {}

  private record InputLookupRequired(List<String> inputIds) implements AdmissionAttempt {}

  /** {@code delivery} is null unless an earlier run took the update. */
  private record Admission(StartResult run, @Nullable UpdateDelivery delivery)
      implements AdmissionAttempt {}

  private UpdateHandlers() {}

  static CompletableFuture<UpdateWorkflowExecutionResponse> updateWorkflow(
      LeaderCall call, UpdateWorkflowExecutionRequest request) {
    return admitOnce(
            call,
            request,
            call.getCallId(),
            call.isRetry(),
            List.of(),
            decision -> {
              if (mayHaveMoved(request, decision.getRun())) {
                UpdateHandler.renewAdmission(decision, getUpdateId(request));
              } else {
                UpdateHandler.admitUpdate(decision, request);
              }
              return StartResult.fromRun(decision.getRun(), /* started= */ false);
            })
        .thenCompose(admission -> requireNamedChain(call, request, admission))
        .thenCompose(admission -> awaitStage(call, request, admission))
        .exceptionallyCompose(failure -> findUpdateOfLostRun(call, request, failure));
  }

  /** Returns whether {@code currentRun} has the update of a request that names another run. */
  private static boolean mayHaveMoved(UpdateWorkflowExecutionRequest request, RunState currentRun) {
    String firstRunId = request.getFirstExecutionRunId();
    return namesOtherRun(request, currentRun.getRunId())
        && (firstRunId.isEmpty() || firstRunId.equals(Runs.getFirstRunId(currentRun)))
        && Updates.hasUpdate(currentRun, getUpdateId(request));
  }

  private static boolean namesOtherRun(UpdateWorkflowExecutionRequest request, String runId) {
    String namedRunId = request.getWorkflowExecution().getRunId();
    return !namedRunId.isEmpty() && !namedRunId.equals(runId);
  }

  /** An update moves only within its chain. Another chain can have an update with the same ID. */
  private static CompletableFuture<Admission> requireNamedChain(
      LeaderCall call, UpdateWorkflowExecutionRequest request, Admission admission) {
    if (admission.delivery() != null || !namesOtherRun(request, admission.run().runId())) {
      return completedFuture(admission);
    }
    String namedRunId = request.getWorkflowExecution().getRunId();
    return call.getPartition()
        .readRun(call.getKey(), namedRunId)
        .thenApply(namedRun -> Runs.getFirstRunId(namedRun).equals(admission.run().firstRunId()))
        .exceptionallyCompose(
            failure ->
                ApiException.fromFailure(failure).getCode() == Code.NOT_FOUND
                    ? call.getPartition()
                        .readRun(call.getKey(), admission.run().runId())
                        .thenApply(run -> followsDeletedRun(run, namedRunId, getUpdateId(request)))
                    : failedFuture(failure))
        .thenApply(
            isSameChain -> {
              if (!isSameChain) {
                throw Errors.createRunClosed();
              }
              return admission;
            });
  }

  /** Throws {@code FAILED_PRECONDITION} if {@code run} has predecessors, and names no such one. */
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
        Code.FAILED_PRECONDITION,
        "Run %s is deleted or has never existed. Run %s has an update with the ID %s, which it can have taken over from that run. Repeat the request without a run ID to get its result."
            .formatted(deletedRunId, run.getRunId(), updateId));
  }

  /** The first attempt of a request that names a rolled-back run can have moved to another run. */
  private static CompletableFuture<UpdateWorkflowExecutionResponse> findUpdateOfLostRun(
      LeaderCall call, UpdateWorkflowExecutionRequest request, Throwable failure) {
    String runId =
        request.getWorkflowExecution().getRunId().isEmpty()
            ? request.getFirstExecutionRunId()
            : request.getWorkflowExecution().getRunId();
    if (runId.isEmpty() || ApiException.fromFailure(failure).getCode() != Code.NOT_FOUND) {
      return failedFuture(failure);
    }
    UpdateRef reference =
        UpdateRef.newBuilder()
            .setWorkflowExecution(request.getWorkflowExecution().toBuilder().setRunId(runId))
            .setUpdateId(getUpdateId(request))
            .build();
    UpdateWaiter waiter =
        new UpdateWaiter(call, getUpdateId(request), request.getWaitPolicy().getLifecycleStage());
    return call.getPartition()
        .readRun(call.getKey(), runId)
        .thenCompose(
            run ->
                RollbackTermination.LOST_START.matchesEvent(run.getCloseEvent())
                    ? findReinjectedUpdate(call, waiter, reference, failure)
                    : failedFuture(failure))
        .exceptionallyCompose(
            error ->
                failedFuture(
                    ApiException.fromFailure(error).getCode() == Code.NOT_FOUND ? failure : error));
  }

  static CompletableFuture<PollWorkflowExecutionUpdateResponse> pollUpdate(
      LeaderCall call, PollWorkflowExecutionUpdateRequest request) {
    UpdateRef reference = request.getUpdateRef();
    UpdateWaiter waiter =
        new UpdateWaiter(
            call, reference.getUpdateId(), request.getWaitPolicy().getLifecycleStage());
    return waiter
        .findUpdate(reference.getWorkflowExecution().getRunId())
        .exceptionallyCompose(failure -> findReinjectedUpdate(call, waiter, reference, failure))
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

  /** An update that a losing branch accepted awaits its re-injection, or went to a later run. */
  private static CompletableFuture<UpdateWorkflowExecutionResponse> findReinjectedUpdate(
      LeaderCall call, UpdateWaiter waiter, UpdateRef reference, Throwable failure) {
    if (ApiException.fromFailure(failure).getCode() != Code.NOT_FOUND) {
      return failedFuture(failure);
    }
    return new ReinjectedUpdateLookup(call, waiter, reference).findUpdate(failure);
  }

  static CompletableFuture<ExecuteMultiOperationResponse> updateWithStart(
      LeaderCall call, ExecuteMultiOperationRequest request) {
    return attemptUpdateWithStart(call, request, /* isFirstAttempt= */ true);
  }

  /** A request that joined a run during the workflow task that closes it is attempted again. */
  private static CompletableFuture<ExecuteMultiOperationResponse> attemptUpdateWithStart(
      LeaderCall call, ExecuteMultiOperationRequest request, boolean isFirstAttempt) {
    StartWorkflowExecutionRequest start = request.getOperations(0).getStartWorkflow();
    UpdateWorkflowExecutionRequest update = request.getOperations(1).getUpdateWorkflow();
    // An SDK's retry has the same request ID, and an application's next call has another.
    String callId = start.getRequestId() + "/" + getUpdateId(update);
    return call.findStartOfEarlierAttempt(start.getRequestId())
        .thenCompose(
            search ->
                admitOnce(
                    call,
                    update,
                    callId,
                    call.isRetry() && isFirstAttempt,
                    List.of(),
                    decision ->
                        search
                            .getVerifiedResult(decision)
                            .filter(result -> isReplaced(result, decision.getRun()))
                            .orElseGet(() -> startAndAdmit(decision, start, update))))
        .thenCompose(
            admission ->
                awaitStage(call, update, admission)
                    .thenApply(response -> buildMultiOperationResponse(admission.run(), response))
                    .exceptionallyCompose(
                        failure ->
                            isFirstAttempt
                                    && !admission.run().started()
                                    && UpdateWaiter.isAbortedByClose(failure)
                                ? attemptUpdateWithStart(call, request, /* isFirstAttempt= */ false)
                                : failedFuture(failure)));
  }

  private static boolean isReplaced(StartResult start, RunState currentRun) {
    return start.started() && !start.firstRunId().equals(Runs.getFirstRunId(currentRun));
  }

  /**
   * Runs {@code handler} unless an earlier run of the chain took the update. That takes a lookup
   * only if the chain has an earlier run, and the key of the lookup depends on the state.
   *
   * @param isRepetition whether an earlier attempt of the call can have admitted the update, to a
   *     chain that has ended since
   */
  private static CompletableFuture<Admission> admitOnce(
      LeaderCall call,
      UpdateWorkflowExecutionRequest request,
      String callId,
      boolean isRepetition,
      List<String> loadedInputIds,
      Function<Decision, StartResult> handler) {
    String updateId = getUpdateId(request);
    String callInputId = InputIds.forCall(callId);
    return call.<AdmissionAttempt>updateWorkflow(
            isRepetition
                ? Stream.concat(loadedInputIds.stream(), Stream.of(callInputId)).toList()
                : loadedInputIds,
            update -> {
              RunState run = update.getDecision().getRun();
              boolean isInterrupted = isInterruptedByClose(run, updateId);
              if (isInterrupted && !isRepetition && !loadedInputIds.contains(callInputId)) {
                return new InputLookupRequired(List.of(callInputId));
              }
              InputOccurrence receipt =
                  isRepetition || isInterrupted ? update.findInput(callInputId) : null;
              if (receipt != null) {
                StartResult earlier =
                    StartResult.fromResponse(
                        StoredRows.parseRow(
                            StartWorkflowExecutionResponse.parser(),
                            receipt.getCallResult().toByteArray()));
                if (isInterrupted || !earlier.firstRunId().equals(Runs.getFirstRunId(run))) {
                  return new Admission(earlier, null);
                }
              }
              String firstRunId = request.getFirstExecutionRunId();
              if ((run.getOrigin().getLineage().getRunIndex() > 0
                      || run.getOrigin().getEarlierOriginRunIdsCount() > 0)
                  && (firstRunId.isEmpty() || firstRunId.equals(Runs.getFirstRunId(run)))
                  && !Updates.hasUpdate(run, updateId)) {
                List<String> inputIds = Updates.listInputIds(run, updateId);
                if (!loadedInputIds.equals(inputIds)) {
                  return new InputLookupRequired(inputIds);
                }
                String inputId = Updates.findDeliveredInputId(run, updateId, update::findInput);
                if (inputId != null) {
                  InputOccurrence original = Objects.requireNonNull(update.findInput(inputId));
                  return new Admission(
                      StartResult.fromRun(run, /* started= */ false),
                      new UpdateDelivery(
                          original.getTransitionId(),
                          Updates.listLaterResetRunIds(run, updateId, inputId)));
                }
              }
              StartResult result = handler.apply(update.getDecision());
              if (receipt == null && !namesChain(request) && update.getDecision().hasRecords()) {
                LeaderCall.recordCallResult(update.getDecision(), callId, result.buildResponse());
              }
              return new Admission(result, null);
            })
        .thenCompose(
            attempt ->
                switch (attempt) {
                  case Admission admission -> completedFuture(admission);
                  case InputLookupRequired lookup ->
                      admitOnce(call, request, callId, isRepetition, lookup.inputIds(), handler);
                });
  }

  /** Returns whether {@code run} has closed between the update's acceptance and its completion. */
  private static boolean isInterruptedByClose(RunState run, String updateId) {
    PendingUpdate pending = Updates.findPendingUpdate(run, updateId);
    return !Runs.isOpen(run) && pending != null && Updates.isAccepted(pending);
  }

  private static boolean namesChain(UpdateWorkflowExecutionRequest request) {
    return !request.getFirstExecutionRunId().isEmpty()
        || !request.getWorkflowExecution().getRunId().isEmpty();
  }

  private static StartResult startAndAdmit(
      Decision decision,
      StartWorkflowExecutionRequest start,
      UpdateWorkflowExecutionRequest update) {
    RunState run = decision.getRun();
    boolean isRepeatedStart = StartHandler.isStartedBy(run, start.getRequestId());
    if (Updates.hasUpdate(run, getUpdateId(update))
        && (isRepeatedStart
            || !StartHandler.terminatesOpenRun(start)
            || Updates.findCompletedUpdate(run, getUpdateId(update)) != null)) {
      PendingUpdate pending = Updates.findPendingUpdate(run, getUpdateId(update));
      if (Runs.isOpen(run) || pending == null || isRepeatedStart) {
        UpdateHandler.renewAdmission(decision, getUpdateId(update));
        return StartResult.fromRun(run, isRepeatedStart);
      }
    }
    StartResult result =
        MultiOperationErrors.runStart(() -> StartHandler.startWorkflow(decision, start));
    return MultiOperationErrors.runUpdate(
        () -> {
          // The retry of a start whose run is deleted must not update a later run.
          decision.requireRunOfChain("", result.firstRunId());
          UpdateHandler.admitUpdate(decision, update);
          return StartResult.fromRun(decision.getRun(), result.started());
        });
  }

  private static CompletableFuture<UpdateWorkflowExecutionResponse> awaitStage(
      LeaderCall call, UpdateWorkflowExecutionRequest request, Admission admission) {
    UpdateWaiter waiter =
        new UpdateWaiter(call, getUpdateId(request), request.getWaitPolicy().getLifecycleStage());
    UpdateDelivery delivery = admission.delivery();
    if (delivery == null) {
      return waiter.awaitAdmittedUpdate(admission.run().runId());
    }
    return waiter.findUpdateOfChain(
        delivery, admission.run().firstRunId(), request.getWorkflowExecution().getRunId());
  }

  private static ExecuteMultiOperationResponse buildMultiOperationResponse(
      StartResult start, UpdateWorkflowExecutionResponse update) {
    var response = ExecuteMultiOperationResponse.newBuilder();
    response.addResponsesBuilder().setStartWorkflow(start.buildResponse());
    response.addResponsesBuilder().setUpdateWorkflow(update);
    return response.build();
  }

  private static String getUpdateId(UpdateWorkflowExecutionRequest request) {
    return request.getRequest().getMeta().getUpdateId();
  }
}
