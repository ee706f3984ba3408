package dev.anabranch.server.leader.workflow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.rpc.Code;
import dev.anabranch.engine.request.RequestTable;
import dev.anabranch.engine.run.CancelHandler;
import dev.anabranch.engine.run.DeletionHandler;
import dev.anabranch.engine.run.RunDescriptions;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.run.StartResult;
import dev.anabranch.engine.run.TerminateHandler;
import dev.anabranch.engine.signal.SignalHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.engine.versioning.VersionRouter;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.leader.request.RunSelector;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.history.HistoryPage;
import dev.anabranch.server.partition.history.HistoryTokens;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.HistoryEventFilterType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseResponse;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves the client calls that start, change and read one workflow. */
final class ExecutionHandlers {
  private ExecutionHandlers() {}

  static void registerHandlers(WorkflowEndpoint endpoint) {
    endpoint.register(WorkflowMethods.START, ExecutionHandlers::startWorkflow);
    endpoint.register(WorkflowMethods.SIGNAL, ExecutionHandlers::signalWorkflow);
    endpoint.register(WorkflowMethods.SIGNAL_WITH_START, ExecutionHandlers::signalWithStart);
    endpoint.register(WorkflowMethods.REQUEST_CANCEL, ExecutionHandlers::requestCancel);
    endpoint.register(WorkflowMethods.TERMINATE, ExecutionHandlers::terminateWorkflow);
    endpoint.register(WorkflowMethods.DELETE, ExecutionHandlers::deleteWorkflow);
    endpoint.register(WorkflowMethods.DESCRIBE, ExecutionHandlers::describeWorkflow);
    endpoint.register(WorkflowMethods.GET_HISTORY, ExecutionHandlers::getHistory);
    endpoint.register(WorkflowMethods.GET_HISTORY_REVERSE, ExecutionHandlers::getHistoryReverse);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose flattens the nested future.
  private static CompletableFuture<StartWorkflowExecutionResponse> startWorkflow(
      LeaderCall call, StartWorkflowExecutionRequest request) {
    return new StartLookup(call, request.getRequestId())
        .decideStart((update, table) -> decideStart(call, update, request, table))
        .thenCompose(Function.identity());
  }

  private static CompletableFuture<StartWorkflowExecutionResponse> decideStart(
      LeaderCall call,
      WorkflowTransaction update,
      StartWorkflowExecutionRequest request,
      RequestTable table) {
    Decision decision = update.getDecision();
    String eagerVersionId = VersionIds.fromOptions(request.getEagerWorkerDeploymentOptions());
    StartResult result =
        StartLookup.claimJoinedRun(decision, StartHandler.startWorkflow(decision, request, table));
    var response =
        StartWorkflowExecutionResponse.newBuilder()
            .setRunId(result.runId())
            .setFirstExecutionRunId(result.firstRunId())
            .setStarted(result.started())
            .setStatus(result.status());
    if (!request.getRequestEagerExecution() || !result.started() || call.isRelayed()) {
      return completedFuture(response.build());
    }
    TaskStarter starter = call.getTaskStarter();
    // A retry can have records too, by salvage, and its worker can have cached a losing branch.
    boolean isNewRun =
        !decision.getRun().getRunId().equals(decision.getParentState().getRun().getRunId());
    var firstTask =
        isNewRun && VersionRouter.permitsEagerStart(decision, eagerVersionId)
            ? starter.startWorkflowTask(
                update, request.getIdentity(), request.getRequestId(), /* isSticky= */ false)
            : starter.findWorkflowTask(update, request.getRequestId());
    return firstTask.thenApply(
        task ->
            task.map(WorkflowTaskResponse::toMessage)
                .map(response::setEagerWorkflowTask)
                .orElse(response)
                .build());
  }

  private static CompletableFuture<SignalWorkflowExecutionResponse> signalWorkflow(
      LeaderCall call, SignalWorkflowExecutionRequest request) {
    String inputId = InputIds.forSignal(request.getRequestId());
    return call.updateWorkflow(
        List.of(inputId),
        update -> {
          SignalHandler.signalWorkflow(update.getDecision(), request, update.findInput(inputId));
          return SignalWorkflowExecutionResponse.getDefaultInstance();
        });
  }

  private static CompletableFuture<SignalWithStartWorkflowExecutionResponse> signalWithStart(
      LeaderCall call, SignalWithStartWorkflowExecutionRequest request) {
    String inputId = InputIds.forSignal(request.getRequestId());
    record Attempt(StartResult result, @Nullable InputOccurrence earlierSignal) {}
    return call.updateWorkflow(
            List.of(inputId),
            update ->
                new Attempt(
                    SignalHandler.signalWithStart(
                        update.getDecision(), request, update.findInput(inputId)),
                    update.findInput(inputId)))
        .thenCompose(
            attempt ->
                attempt.earlierSignal() == null
                    ? completedFuture(attempt.result())
                    : findSignaledRun(call, request, attempt.earlierSignal(), attempt.result()))
        .thenApply(
            result ->
                SignalWithStartWorkflowExecutionResponse.newBuilder()
                    .setRunId(result.runId())
                    .setFirstExecutionRunId(result.firstRunId())
                    .setStarted(result.started())
                    .build());
  }

  /**
   * Returns the run that received {@code signal}. Of a deleted run, only the ID is known unless it
   * is that of {@code lastResult}. Format versions before 3 have not stored that ID.
   */
  private static CompletableFuture<StartResult> findSignaledRun(
      LeaderCall call,
      SignalWithStartWorkflowExecutionRequest request,
      InputOccurrence signal,
      StartResult lastResult) {
    String inputId = InputIds.forSignal(request.getRequestId());
    String signaledRunId = signal.getRunId();
    StartResult deletedResult =
        signaledRunId.isEmpty() || signaledRunId.equals(lastResult.runId())
            ? lastResult
            : StartResult.fromRun(
                RunState.newBuilder().setRunId(signaledRunId).build(), /* started= */ false);
    return call.getPartition()
        .getHistoryReader()
        .readTransition(call.getKey(), signal.getTransitionId())
        .thenApply(
            transition ->
                Transitions.findRunId(
                    transition, record -> record.getInput().getInputId().equals(inputId)))
        .thenCompose(runId -> call.getPartition().readRun(call.getKey(), runId))
        .thenApply(
            run -> StartResult.fromRun(run, StartHandler.isStartedBy(run, request.getRequestId())))
        .exceptionallyCompose(
            failure ->
                ApiException.fromFailure(failure).getCode() == Code.NOT_FOUND
                    ? completedFuture(deletedResult)
                    : CompletableFuture.failedFuture(failure));
  }

  private static CompletableFuture<RequestCancelWorkflowExecutionResponse> requestCancel(
      LeaderCall call, RequestCancelWorkflowExecutionRequest clientRequest) {
    RequestCancelWorkflowExecutionRequest request =
        clientRequest.getRequestId().isEmpty()
            ? clientRequest.toBuilder().setRequestId(call.getCallId()).build()
            : clientRequest;
    RunSelector target =
        new RunSelector(request.getWorkflowExecution(), request.getFirstExecutionRunId());
    call.setStopInputId(InputIds.forCancel(request.getRequestId()));
    return call.updateWorkflow(
            CancelHandler.listInputIds(request.getRequestId()),
            update -> {
              boolean isDuplicate =
                  CancelHandler.isDuplicate(update::findInput, request.getRequestId());
              // A refusal is recorded, so the decision must not throw for a run that may exist.
              if (!isDuplicate && !target.selectsRun(update.getDecision().getRun())) {
                return true;
              }
              CancelHandler.requestCancel(update.getDecision(), request, isDuplicate);
              if (!target.equals(RunSelector.CURRENT_RUN) && update.isClosedBeforeTails()) {
                update.discardRollbackOfStart();
              }
              return false;
            })
        .thenCompose(
            namesOtherRun ->
                namesOtherRun ? cancelEarlierRun(call, request) : completedFuture(true))
        .thenApply(_ -> RequestCancelWorkflowExecutionResponse.getDefaultInstance());
  }

  private static RequestCancelWorkflowExecutionRequest omitRunIds(
      RequestCancelWorkflowExecutionRequest request) {
    return request.toBuilder()
        .setWorkflowExecution(request.getWorkflowExecution().toBuilder().clearRunId())
        .clearFirstExecutionRunId()
        .build();
  }

  /**
   * The engine knows only the current run, and cancelling any closed run by its ID succeeds. A run
   * whose start rolled back stands for its chain, as it does for a cancellation that rolled back
   * with it.
   */
  private static CompletableFuture<Boolean> cancelEarlierRun(
      LeaderCall call, RequestCancelWorkflowExecutionRequest request) {
    boolean namesChain = !request.getFirstExecutionRunId().isEmpty();
    return call.getPartition()
        .readRun(
            call.getKey(),
            namesChain
                ? request.getFirstExecutionRunId()
                : request.getWorkflowExecution().getRunId())
        .thenCompose(
            run ->
                call.updateWorkflow(
                    CancelHandler.listInputIds(request.getRequestId()),
                    update -> {
                      Decision decision = update.getDecision();
                      boolean isDuplicate =
                          CancelHandler.isDuplicate(update::findInput, request.getRequestId());
                      if (CancelHandler.isLostRunOfCurrentChain(decision, run)) {
                        CancelHandler.requestCancel(decision, omitRunIds(request), isDuplicate);
                      } else if (!isDuplicate
                          && CancelHandler.isLostRun(run)
                          && update.mayHavePendingInputs()) {
                        throw new ApiException(
                            Code.UNAVAILABLE,
                            "The start of run %s has rolled back, and inputs that can start it again await their re-injection."
                                .formatted(run.getRunId()));
                      } else if (Runs.isOpen(run) || isDuplicate || namesChain) {
                        CancelHandler.requestCancel(decision, request, isDuplicate);
                      } else {
                        CancelHandler.recordCancelOfClosedRun(decision, request, run);
                        // No tail can reopen a run that another has followed.
                        if (!CancelHandler.isLostRun(run)
                            && !run.getRunId().equals(decision.getRun().getRunId())) {
                          update.discardRollbackOfStart();
                        }
                      }
                      return true;
                    }));
  }

  private static CompletableFuture<TerminateWorkflowExecutionResponse> terminateWorkflow(
      LeaderCall call, TerminateWorkflowExecutionRequest request) {
    return call.updateWorkflowOnce(
        TerminateWorkflowExecutionResponse.parser(),
        update -> {
          Decision decision = update.getDecision();
          if (!call.isRetry() || !isTerminationBy(decision.getRun().getCloseEvent(), request)) {
            TerminateHandler.terminateWorkflow(decision, request);
          }
          return TerminateWorkflowExecutionResponse.getDefaultInstance();
        });
  }

  /** Recognizes a termination by content, because an SDK's retry has another call ID. */
  static boolean isTerminationBy(HistoryEvent event, TerminateWorkflowExecutionRequest request) {
    var termination = event.getWorkflowExecutionTerminatedEventAttributes();
    return event.hasWorkflowExecutionTerminatedEventAttributes()
        && termination.getReason().equals(request.getReason())
        && termination.getIdentity().equals(request.getIdentity());
  }

  private static CompletableFuture<DeleteWorkflowExecutionResponse> deleteWorkflow(
      LeaderCall call, DeleteWorkflowExecutionRequest request) {
    if (request.getWorkflowExecution().getRunId().isEmpty()) {
      return deleteCurrentRun(call);
    }
    return call.getPartition()
        .readRun(call.getKey(), request.getWorkflowExecution().getRunId())
        .thenCompose(run -> call.makeDecision(decision -> closeRun(decision, run.getRunId())))
        .thenCompose(runId -> deleteIfPresent(call, runId))
        .thenApply(deleted -> DeleteWorkflowExecutionResponse.getDefaultInstance());
  }

  /** The first transition selects the run, for every attempt of the call. */
  private static CompletableFuture<DeleteWorkflowExecutionResponse> deleteCurrentRun(
      LeaderCall call) {
    return call.updateWorkflowOnce(
            WorkflowExecution.parser(),
            update -> {
              Decision decision = update.getDecision();
              closeRun(decision, decision.requireRun("").getRunId());
              return decision.getExecution();
            })
        .thenCompose(execution -> deleteIfPresent(call, execution.getRunId()))
        .thenApply(_ -> DeleteWorkflowExecutionResponse.getDefaultInstance());
  }

  private static CompletableFuture<Void> deleteIfPresent(LeaderCall call, String runId) {
    return call.getPartition()
        .deleteRun(call.getKey(), runId)
        .exceptionallyCompose(
            failure ->
                ApiException.fromFailure(failure).getCode() == Code.NOT_FOUND
                    ? completedFuture(null)
                    : CompletableFuture.failedFuture(failure));
  }

  private static String closeRun(Decision decision, String runId) {
    DeletionHandler.beginDeletion(decision, runId);
    return runId;
  }

  private static CompletableFuture<DescribeWorkflowExecutionResponse> describeWorkflow(
      LeaderCall call, DescribeWorkflowExecutionRequest request) {
    return call.getPartition()
        .readRun(call.getKey(), request.getExecution().getRunId())
        .thenApply(run -> RunDescriptions.describeRun(call.getKey().workflowId(), run));
  }

  private static CompletableFuture<GetWorkflowExecutionHistoryResponse> getHistory(
      LeaderCall call, GetWorkflowExecutionHistoryRequest request) {
    return request.getWaitNewEvent()
        ? ResultWaits.readUnlessStranded(
            call, HistoryTokens.getRunId(request), () -> readHistory(call, request))
        : readHistory(call, request);
  }

  private static CompletableFuture<GetWorkflowExecutionHistoryResponse> readHistory(
      LeaderCall call, GetWorkflowExecutionHistoryRequest request) {
    Partition partition = call.getPartition();
    String namespaceId = call.getKey().namespaceId();
    if (!request.getWaitNewEvent()) {
      call.getTaskStarter().getMissPredictor().recordHistoryRead(call.getKey());
    }
    return partition
        .getHistoryReader()
        .readHistory(
            namespaceId,
            request,
            call.getWaitTime(),
            run -> {
              if (needsWinningBranch(request, run)) {
                call.setSourceRun(run);
              }
            })
        .thenApply(HistoryPage::buildResponse);
  }

  /** Returns whether the response has a result, or events of a run that the request names. */
  private static boolean needsWinningBranch(
      GetWorkflowExecutionHistoryRequest request, RunState run) {
    boolean omitsEvents =
        request.getHistoryEventFilterType()
            == HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT;
    return run.hasCloseEvent() || (!omitsEvents && !request.getExecution().getRunId().isEmpty());
  }

  private static CompletableFuture<GetWorkflowExecutionHistoryReverseResponse> getHistoryReverse(
      LeaderCall call, GetWorkflowExecutionHistoryReverseRequest request) {
    return call.getPartition()
        .getHistoryReader()
        .readHistoryReverse(
            call.getKey().namespaceId(),
            request,
            run -> {
              if (run.hasCloseEvent() || !request.getExecution().getRunId().isEmpty()) {
                call.setSourceRun(run);
              }
            });
  }
}
