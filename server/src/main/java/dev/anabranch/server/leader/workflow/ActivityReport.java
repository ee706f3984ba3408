package dev.anabranch.server.leader.workflow;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.engine.activity.MultiSiteSteps;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.frontend.RetryAtClient;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceSettings;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.server.partition.ConfirmationWait;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One call with a worker's report on an activity. Its answer is final: OK means that the winning
 * branch has the outcome, and {@code NOT_FOUND} that it never will. Until one of these holds, the
 * answer is {@code UNAVAILABLE}. Confined to the partition's loop.
 */
final class ActivityReport<R extends Message> {
  private final LeaderCall call;
  private final WorkflowMethod<?, R> method;
  private final TaskToken token;
  private final Message request;

  /** Null until the handler has run. */
  private @Nullable NamespaceSettings settings;

  ActivityReport(LeaderCall call, WorkflowMethod<?, R> method, TaskToken token, Message request) {
    this.call = call;
    this.method = method;
    this.token = token;
    this.request = request;
  }

  /** Runs {@code handler}, which throws {@code NOT_FOUND} if the token matches no activity. */
  CompletableFuture<R> decideReport(Function<WorkflowTransaction, R> handler) {
    Function<WorkflowTransaction, R> observedHandler =
        update -> {
          settings = update.getDecision().getContext().settings();
          return handler.apply(update);
        };
    if (token.getActivityId().isEmpty()) {
      return call.updateWorkflow(List.of(), observedHandler)
          .exceptionallyCompose(failure -> checkRefusal(failure, AwaitedTails.fromCall(call)));
    }
    // An activity ID also matches later attempts, later activities and later runs. A tail that
    // arrives during the call can add such a match.
    AwaitedTails tails = AwaitedTails.fromCall(call);
    return call.updateWorkflowOnce(method.responseParser(), observedHandler)
        .exceptionallyCompose(
            failure ->
                checkRefusal(failure, tails.isEmpty() ? AwaitedTails.fromCall(call) : tails));
  }

  private CompletableFuture<R> checkRefusal(Throwable failure, AwaitedTails tails) {
    if (settings == null || ApiException.fromFailure(failure).getCode() != Code.NOT_FOUND) {
      return failedFuture(failure);
    }
    boolean salvagesByInput = settings.getSalvageByInputActivityTypesCount() > 0;
    Partition partition = call.getPartition();
    return partition
        .readWorkflow(call.getKey())
        .thenCompose(
            snapshot ->
                partition
                    .readRows(
                        call.getKey(),
                        rows ->
                            new ReportSearch(rows, snapshot, tails, salvagesByInput, token, request)
                                .findVerdict())
                    .thenCompose(verdict -> answerVerdict(verdict, snapshot, tails, failure)));
  }

  private CompletableFuture<R> answerVerdict(
      ReportSearch.Verdict verdict,
      WorkflowSnapshot snapshot,
      AwaitedTails tails,
      Throwable refusal) {
    TransitionId tipId = snapshot.state().getTipId();
    return switch (verdict) {
      case ReportSearch.Saved(TransitionId outcomeId) ->
          acknowledgeRepeat(
              tipId, tails.selectWithout(outcomeId, snapshot.tree()).canWinOver(tipId));
      case ReportSearch.Undecided() -> failedFuture(createUndecidedError(tails));
      case ReportSearch.Refused(boolean isContested) ->
          isContested ? confirmRefusal(tipId, refusal) : failedFuture(refusal);
    };
  }

  /** The acknowledgement needs what the first one needed: a branch that wins, and confirmation. */
  private CompletableFuture<R> acknowledgeRepeat(TransitionId tipId, boolean canOutcomeLose) {
    return call.updateWorkflow(
        List.of(),
        update -> {
          if (!update.isOnWinningBranch(tipId)) {
            throw new ApiException(Code.UNAVAILABLE, "The winning branch changed during the call.");
          }
          Decision decision = update.getDecision();
          if (MultiSiteSteps.isEnabled(decision.getContext().settings())) {
            ConfirmationWait.requireConfirmedTip(update);
          } else if (canOutcomeLose) {
            decision.claimVersion();
          }
          return method.parseResponse(ByteString.EMPTY);
        });
  }

  /** Without a confirmation, the branch that has the outcome could win after the next failover. */
  private CompletableFuture<R> confirmRefusal(TransitionId tipId, Throwable refusal) {
    return call.serveConfirmedRead(
        () -> {
          call.setObservedTip(tipId);
          return failedFuture(refusal);
        });
  }

  private ApiException createUndecidedError(AwaitedTails tails) {
    String cause =
        tails.isEmpty()
            ? "The winning branch can still use an earlier attempt of this report."
            : "The replication-lag window of %s is open, so the earlier site can have stored this report or the start of its attempt."
                .formatted(
                    call.getPartition()
                        .getLagWindows()
                        .describeLastFailover(call.getKey().namespaceId()));
    return new ApiException(
        Code.UNAVAILABLE,
        "The report matches no running attempt of workflow %s. %s Repeat the report, and do not undo the activity's effect."
            .formatted(call.getKey().workflowId(), cause),
        RetryAtClient.getDefaultInstance());
  }
}
