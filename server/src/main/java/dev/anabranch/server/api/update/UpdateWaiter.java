package dev.anabranch.server.api.update;

import static io.temporal.api.enums.v1.UpdateWorkflowExecutionLifecycleStage.UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_ACCEPTED;
import static io.temporal.api.enums.v1.UpdateWorkflowExecutionLifecycleStage.UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_ADMITTED;
import static io.temporal.api.enums.v1.UpdateWorkflowExecutionLifecycleStage.UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_COMPLETED;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.rpc.Code;
import dev.anabranch.engine.run.CloseEvents;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.engine.update.UpdateDelivery;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.CompletedUpdate;
import dev.anabranch.protocol.state.PendingUpdate;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.UpdateRejected;
import dev.anabranch.server.leader.workflow.LeaderCall;
import dev.anabranch.server.partition.EqualUpdates;
import dev.anabranch.server.partition.Partition;
import io.temporal.api.enums.v1.UpdateWorkflowExecutionLifecycleStage;
import io.temporal.api.failure.v1.ApplicationFailureInfo;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.update.v1.Outcome;
import io.temporal.api.update.v1.Request;
import io.temporal.api.update.v1.UpdateRef;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Waits until one update reaches a stage, and reports its progress. It follows an update that
 * continue-as-new moves to the next run.
 */
final class UpdateWaiter {
  private static final Failure RUN_CLOSED_FAILURE =
      Failure.newBuilder()
          .setMessage(
              "Workflow Update failed because the Workflow completed before the Update completed.")
          .setSource("Server")
          .setApplicationFailureInfo(
              ApplicationFailureInfo.newBuilder()
                  .setType("AcceptedUpdateCompletedWorkflow")
                  .setNonRetryable(true))
          .build();
  private static final Failure REJECTED_AFTER_RESET_FAILURE =
      Errors.createServerFailure(
          "A reset reapplied this update, and the new run did not accept it. Send it with a new update ID.",
          /* nonRetryable= */ true);

  private final LeaderCall call;
  private final String updateId;
  private final UpdateWorkflowExecutionLifecycleStage awaitedStage;

  /** The progress of an update. It can wait for a second site, so it does not refer to a state. */
  private interface ProgressReport {
    CompletableFuture<UpdateProgress> readProgress();
  }

  UpdateWaiter(
      LeaderCall call, String updateId, UpdateWorkflowExecutionLifecycleStage awaitedStage) {
    this.call = call;
    this.updateId = updateId;
    this.awaitedStage = awaitedStage;
  }

  /**
   * Waits for the update of {@code delivery}, in the chain {@code firstRunId}. A {@code
   * requestedRunId} of another chain gets the update of that run instead.
   */
  CompletableFuture<UpdateProgress> findUpdateOfChain(
      UpdateDelivery delivery, String firstRunId, String requestedRunId) {
    Partition partition = call.getPartition();
    CompletableFuture<Boolean> isSameChain =
        requestedRunId.isEmpty()
            ? completedFuture(true)
            : partition
                .readRun(call.getKey(), requestedRunId)
                .thenApply(run -> Runs.getFirstRunId(run).equals(firstRunId));
    return isSameChain.thenCompose(
        isSame -> isSame ? findOriginalUpdate(delivery) : awaitUpdate(requestedRunId));
  }

  /** Waits for the update of {@code delivery} in the last run that received it. */
  CompletableFuture<UpdateProgress> findOriginalUpdate(UpdateDelivery delivery) {
    if (delivery.resetRunIds().isEmpty()) {
      return awaitAcceptedUpdate(delivery.transitionId());
    }
    return call.getPartition()
        .getHistoryReader()
        .readRunEvents(
            call.getKey(), delivery.resetRunIds().getFirst(), (_, event) -> isAdmission(event))
        .thenCompose(
            history ->
                Updates.hasUpdate(history.run(), updateId)
                        || history.events().stream().anyMatch(this::isAdmission)
                    ? awaitUpdateOfResetRun(removePayloads(history.run()))
                    : findOriginalUpdate(delivery.dropNewestResetRun()))
        .exceptionallyCompose(this::reportDeletedRun);
  }

  /**
   * Waits for the last accepted update that equals {@code request}, in the chain of {@code run}, or
   * in any chain if that is null. Returns {@code fallback} if there is none.
   */
  CompletableFuture<UpdateProgress> awaitEqualUpdate(
      Request request, @Nullable RunState run, UpdateProgress fallback) {
    return call.getPartition()
        .readRows(call.getKey(), rows -> EqualUpdates.findLastAcceptance(rows, request, run))
        .thenCompose(
            acceptanceId ->
                acceptanceId
                    .map(this::awaitAcceptedUpdate)
                    .orElseGet(() -> completedFuture(fallback)));
  }

  private CompletableFuture<UpdateProgress> awaitAcceptedUpdate(TransitionId acceptanceId) {
    return call.getPartition()
        .getHistoryReader()
        .readTransition(call.getKey(), acceptanceId)
        .thenCompose(transition -> awaitUpdate(getRunIdOfUpdate(transition)))
        .exceptionallyCompose(this::reportDeletedRun);
  }

  private boolean isAdmission(HistoryEvent event) {
    return event
        .getWorkflowExecutionUpdateAdmittedEventAttributes()
        .getRequest()
        .getMeta()
        .getUpdateId()
        .equals(updateId);
  }

  /** A run keeps the failure of a rejection only until its next workflow task completes. */
  private CompletableFuture<UpdateProgress> awaitUpdateOfResetRun(RunState run) {
    return awaitUpdate(run.getRunId())
        .thenApply(
            progress ->
                progress instanceof UpdateProgress.Missing
                    ? reportOutcome(run, toOutcome(REJECTED_AFTER_RESET_FAILURE))
                    : progress);
  }

  /** Apply it to the whole wait for an accepted update: a deletion can commit between any reads. */
  private <T> CompletableFuture<T> reportDeletedRun(Throwable failure) {
    return failedFuture(
        ApiException.fromFailure(failure).getCode() == Code.NOT_FOUND
            ? createDeletedRunError()
            : failure);
  }

  /** A refusal would deny an effect that the update has had. */
  ApiException createDeletedRunError() {
    return new ApiException(
        Code.DATA_LOSS,
        "Update %s was accepted by a run of this workflow, and does not run again. That run and the update's result have been deleted."
            .formatted(updateId));
  }

  /** Release 0.3.0 re-injected updates, also into a run that the same transition reopened. */
  private String getRunIdOfUpdate(Transition transition) {
    return Transitions.findRunId(
        transition,
        record -> record.getUpdateAdmitted().getRequest().getMeta().getUpdateId().equals(updateId));
  }

  /** Waits for an update of the run {@code runId}, or of the current run if that is empty. */
  CompletableFuture<UpdateProgress> awaitUpdate(String runId) {
    Partition partition = call.getPartition();
    return partition
        .awaitWorkflow(
            call.getKey(),
            snapshot -> isReady(snapshot.state().getRun(), runId),
            call.getWaitTime())
        .thenCompose(
            snapshot -> {
              RunState run = snapshot.state().getRun();
              ProgressReport report =
                  isNamedBy(run, runId) ? prepareReport(run) : () -> reportEarlierRun(runId);
              call.setObservedTip(snapshot.state().getTipId());
              return report.readProgress();
            });
  }

  private CompletableFuture<UpdateProgress> reportEarlierRun(String runId) {
    return call.getPartition()
        .readRun(call.getKey(), runId)
        .thenCompose(run -> prepareReport(run).readProgress());
  }

  private static boolean isNamedBy(RunState currentRun, String runId) {
    return !currentRun.getRunId().isEmpty()
        && (runId.isEmpty() || runId.equals(currentRun.getRunId()));
  }

  private boolean isReady(RunState currentRun, String runId) {
    PendingUpdate update = Updates.findPendingUpdate(currentRun, updateId);
    return update == null
        || !isNamedBy(currentRun, runId)
        || !Runs.isOpen(currentRun)
        || getStage(update).getNumber() >= awaitedStage.getNumber();
  }

  private ProgressReport prepareReport(RunState run) {
    RunState runIds = removePayloads(run);
    CompletedUpdate completed = Updates.findCompletedUpdate(run, updateId);
    if (completed != null) {
      return () ->
          readOutcome(runIds, completed).thenApply(outcome -> reportOutcome(runIds, outcome));
    }
    PendingUpdate pending = Updates.findPendingUpdate(run, updateId);
    if (pending == null) {
      UpdateRejected rejected =
          Runs.findFirst(run.getRejectedUpdatesList(), each -> each.getUpdateId().equals(updateId));
      return rejected == null
          ? () -> completedFuture(new UpdateProgress.Missing())
          : () -> completedFuture(reportOutcome(runIds, toOutcome(rejected.getFailure())));
    }
    if (Runs.isOpen(run)) {
      var response = createResponse(run).setStage(getStage(pending)).build();
      return () -> completedFuture(new UpdateProgress.Found(response));
    }
    if (Updates.isAccepted(pending)) {
      return () -> completedFuture(reportOutcome(runIds, toOutcome(RUN_CLOSED_FAILURE)));
    }
    String nextRunId = CloseEvents.getNextRunId(run.getCloseEvent());
    if (!nextRunId.isEmpty()) {
      return () -> awaitUpdate(nextRunId);
    }
    // A reset reapplies only what an earlier run has accepted, so that update has had its effect.
    return pending.getInHistory()
        ? () -> awaitEqualUpdate(pending.getRequest(), run, new UpdateProgress.Aborted())
        : () -> completedFuture(new UpdateProgress.Aborted());
  }

  /** Keeps what a response and {@link LeaderCall#setSourceRun} need. */
  private static RunState removePayloads(RunState run) {
    return run.hasLastEventTransitionId()
        ? RunState.newBuilder()
            .setRunId(run.getRunId())
            .setLastEventTransitionId(run.getLastEventTransitionId())
            .build()
        : run;
  }

  private CompletableFuture<Outcome> readOutcome(RunState run, CompletedUpdate update) {
    return call.getPartition()
        .getHistoryReader()
        .readTransition(call.getKey(), update.getTransitionId())
        .thenApply(
            transition -> {
              List<HistoryEvent> events = Transitions.getEvents(transition, run.getRunId());
              HistoryEvent event =
                  events.get((int) (update.getEventId() - events.getFirst().getEventId()));
              return event.getWorkflowExecutionUpdateCompletedEventAttributes().getOutcome();
            });
  }

  private static UpdateWorkflowExecutionLifecycleStage getStage(PendingUpdate update) {
    return Updates.isAccepted(update)
        ? UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_ACCEPTED
        : UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_ADMITTED;
  }

  private static Outcome toOutcome(Failure failure) {
    return Outcome.newBuilder().setFailure(failure).build();
  }

  private UpdateProgress reportOutcome(RunState run, Outcome outcome) {
    call.setSourceRun(run);
    return new UpdateProgress.Found(
        createResponse(run)
            .setStage(UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_COMPLETED)
            .setOutcome(outcome)
            .build());
  }

  private UpdateWorkflowExecutionResponse.Builder createResponse(RunState run) {
    return UpdateWorkflowExecutionResponse.newBuilder()
        .setUpdateRef(
            UpdateRef.newBuilder()
                .setWorkflowExecution(Runs.toExecution(call.getKey().workflowId(), run.getRunId()))
                .setUpdateId(updateId));
  }
}
