package dev.anabranch.server.leader.workflow;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.rpc.Code;
import dev.anabranch.engine.activity.ActivityTaskHandler;
import dev.anabranch.engine.activity.AttemptOutcomeSearch;
import dev.anabranch.engine.activity.MultiSiteSteps;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.transition.StepReceipt;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.store.WorkflowRows;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatRequest;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCanceledRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** Serves workers' reports on activities. */
final class ActivityHandlers {
  private record StoredReport(StepReceipt receipt, boolean isOnWinner) {}

  private ActivityHandlers() {}

  static void registerHandlers(WorkflowEndpoint endpoint) {
    registerOutcome(
        endpoint,
        WorkflowMethods.COMPLETE_ACTIVITY,
        RespondActivityTaskCompletedRequest::getTaskToken,
        ActivityTaskHandler::handleCompletion);
    registerOutcome(
        endpoint,
        WorkflowMethods.FAIL_ACTIVITY,
        RespondActivityTaskFailedRequest::getTaskToken,
        ActivityTaskHandler::handleFailure);
    registerOutcome(
        endpoint,
        WorkflowMethods.CANCEL_ACTIVITY,
        RespondActivityTaskCanceledRequest::getTaskToken,
        ActivityTaskHandler::cancel);
    endpoint.register(WorkflowMethods.RECORD_HEARTBEAT, ActivityHandlers::recordHeartbeat);
  }

  private static <Q extends Message, R extends Message> void registerOutcome(
      WorkflowEndpoint endpoint,
      WorkflowMethod<Q, R> method,
      Function<Q, ByteString> tokenGetter,
      ReportHandler<Q, R> handler) {
    endpoint.register(
        method,
        (call, request) -> {
          TaskToken token = TaskTokens.parseToken(tokenGetter.apply(request));
          return ActivityIdConflicts.readDeadline(call, token)
              .thenCompose(
                  conflictDeadlineMillis ->
                      decideReport(
                          call,
                          token,
                          method.responseParser(),
                          update -> {
                            ActivityIdConflicts.checkLagWindow(call, update.getDecision(), token);
                            ActivityIdConflicts.checkDeadline(
                                update.getDecision(), token, conflictDeadlineMillis);
                            if (MultiSiteSteps.canBeMultiSite(update.getDecision(), token)) {
                              update.getConfirmationWait().requireConfirmation();
                            }
                            return handler.handleReport(update.getDecision(), token, request);
                          }))
              .exceptionallyCompose(
                  failure ->
                      acknowledgeStoredReport(call, token, request, failure)
                          .thenApply(_ -> method.parseResponse(ByteString.EMPTY)))
              .exceptionallyCompose(
                  failure -> LagWindowErrors.checkActivityReport(call, token, failure));
        });
  }

  /**
   * Fails with {@code failure}, unless that refuses the retry of a report which a branch has
   * stored. A report by activity ID names no attempt, and cannot be recognized.
   */
  private static CompletableFuture<Boolean> acknowledgeStoredReport(
      LeaderCall call, TaskToken token, Message report, Throwable failure) {
    if (ApiException.fromFailure(failure).getCode() != Code.NOT_FOUND
        || !token.hasStartTransitionId()) {
      return failedFuture(failure);
    }
    Partition partition = call.getPartition();
    return partition
        .readWorkflow(call.getKey())
        .thenCompose(
            snapshot ->
                partition
                    .readRows(
                        call.getKey(), rows -> findStoredReport(rows, snapshot, token, report))
                    .thenCompose(
                        stored ->
                            stored.isPresent()
                                ? claimBranch(
                                    call, snapshot.getBranch().getTipId(), stored.get(), failure)
                                : failedFuture(failure)));
  }

  /** Blocking. */
  private static Optional<StoredReport> findStoredReport(
      WorkflowRows rows, WorkflowSnapshot snapshot, TaskToken token, Message report) {
    Branch winner = snapshot.getBranch();
    AttemptOutcomeSearch onWinner = searchOutcome(rows, winner, token, report);
    if (onWinner.isReportStored()) {
      return Optional.of(new StoredReport(onWinner.getReceipt(), /* isOnWinner= */ true));
    }
    return snapshot.tree().getLosingBranches().stream()
        .filter(loser -> loser.contains(token.getStartTransitionId()))
        .map(loser -> searchOutcome(rows, loser, token, report))
        .filter(search -> !TransitionIds.isNone(search.getOriginId()))
        .flatMap(search -> findUse(rows, winner, search).stream())
        .max(Comparator.comparing(StoredReport::isOnWinner));
  }

  private static AttemptOutcomeSearch searchOutcome(
      WorkflowRows rows, Branch branch, TaskToken token, Message report) {
    var search = new AttemptOutcomeSearch(token, report);
    rows.scanTransitions(
        branch.getRangesFrom(token.getStartTransitionId()), search::visitTransition);
    return search;
  }

  /** The result is empty if {@code winner} has another outcome of the step. */
  private static Optional<StoredReport> findUse(
      WorkflowRows rows, Branch winner, AttemptOutcomeSearch search) {
    var isSalvaged = new AtomicBoolean();
    var hasOutcome = new AtomicBoolean();
    long stepKey = search.getReceipt().getStepKey();
    rows.scanTransitions(
        winner.getRangesAfter(search.getOriginId()),
        transition -> {
          isSalvaged.set(search.isSalvagedBy(transition));
          hasOutcome.set(
              Transitions.getCompletedSteps(transition).stream()
                  .anyMatch(step -> step.getReceipt().getStepKey() == stepKey));
          return !isSalvaged.get() && !hasOutcome.get();
        });
    return hasOutcome.get() && !isSalvaged.get()
        ? Optional.empty()
        : Optional.of(new StoredReport(search.getReceipt(), isSalvaged.get()));
  }

  /**
   * The acknowledgement needs what the first one needed: a branch that wins, and confirmation. An
   * outcome that only a losing branch has counts while the winner can salvage it, unless it must
   * never roll back.
   */
  private static CompletableFuture<Boolean> claimBranch(
      LeaderCall call, TransitionId tipId, StoredReport stored, Throwable refusal) {
    return call.updateWorkflow(
        List.of(),
        update -> {
          if (!update.isOnWinningBranch(tipId)) {
            throw new ApiException(Code.UNAVAILABLE, "The winning branch changed during the call.");
          }
          NamespaceSettings settings = update.getDecision().getContext().settings();
          if (!stored.isOnWinner()
              && (MultiSiteSteps.isMultiSite(
                      settings,
                      ActivityType.newBuilder().setName(stored.receipt().getActivityType()).build())
                  || !update.canSalvageStep(stored.receipt().getStepKey()))) {
            throw ApiException.fromFailure(refusal);
          }
          update.getDecision().claimVersion();
          if (MultiSiteSteps.isEnabled(settings)) {
            update.getConfirmationWait().requireConfirmation();
          }
          return true;
        });
  }

  private static CompletableFuture<RecordActivityTaskHeartbeatResponse> recordHeartbeat(
      LeaderCall call, RecordActivityTaskHeartbeatRequest request) {
    TaskToken token = TaskTokens.parseToken(request.getTaskToken());
    return decideReport(
            call,
            token,
            RecordActivityTaskHeartbeatResponse.parser(),
            update -> ActivityTaskHandler.recordHeartbeat(update.getDecision(), token, request))
        .exceptionallyCompose(failure -> LagWindowErrors.checkActivityReport(call, token, failure));
  }

  /** An activity ID also matches later attempts, later activities and later runs. */
  private static <R extends Message> CompletableFuture<R> decideReport(
      LeaderCall call,
      TaskToken token,
      Parser<R> responseParser,
      Function<WorkflowTransaction, R> handler) {
    return token.getActivityId().isEmpty()
        ? call.updateWorkflow(List.of(), handler)
        : call.updateWorkflowOnce(responseParser, handler);
  }

  @FunctionalInterface
  private interface ReportHandler<Q, R> {
    R handleReport(Decision decision, TaskToken token, Q request);
  }
}
