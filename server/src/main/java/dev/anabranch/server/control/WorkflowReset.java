package dev.anabranch.server.control;

import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_CONTINUED_AS_NEW;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.rpc.Code;
import dev.anabranch.engine.run.CloseEvents;
import dev.anabranch.engine.run.ResetBase;
import dev.anabranch.engine.run.ResetHandler;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.StateSizeLimit;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.RunHistory;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.workflow.LeaderCall;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Serves one reset at the partition leader. It reads the base run and the runs that continued from
 * it, and then decides, provided that no input has entered their histories in between.
 */
final class WorkflowReset {
  private final LeaderCall call;
  private final ResetWorkflowExecutionRequest request;
  private final List<HistoryEvent> laterEvents = new ArrayList<>();
  private long laterEventBytes;

  /** The last start or reset before the search for an earlier attempt of this request. */
  private String searchedOriginRunId = "";

  WorkflowReset(LeaderCall call, ResetWorkflowExecutionRequest request) {
    this.call = call;
    this.request = request;
  }

  CompletableFuture<ResetWorkflowExecutionResponse> resetWorkflow() {
    String runId = request.getWorkflowExecution().getRunId();
    return call.getPartition()
        .readWorkflow(call.getKey())
        .thenCompose(
            snapshot -> {
              searchedOriginRunId = getOriginRunId(snapshot.state());
              return call.findEarlierStart(request.getRequestId());
            })
        .thenCompose(
            earlier ->
                earlier.isPresent()
                    ? call.makeDecision(_ -> earlier.get().runId())
                    : call.getPartition()
                        .getHistoryReader()
                        .runReset(call.getKey(), runId, () -> resetRun(runId)))
        .thenApply(
            newRunId -> ResetWorkflowExecutionResponse.newBuilder().setRunId(newRunId).build());
  }

  private CompletableFuture<String> resetRun(String baseRunId) {
    return readRun(baseRunId, event -> ResetHandler.isRequired(request, event))
        .thenCompose(
            base ->
                readLaterRuns(base)
                    .thenCompose(
                        last ->
                            call.updateWorkflow(
                                List.of(), update -> decideReset(update, base, last))));
  }

  /**
   * Collects the reapplicable events of the runs after {@code history}, and returns the last run.
   */
  private CompletableFuture<RunHistory> readLaterRuns(RunHistory history) {
    String nextRunId = CloseEvents.getNextRunId(history.run().getCloseEvent());
    if (history.run().getStatus() != WORKFLOW_EXECUTION_STATUS_CONTINUED_AS_NEW) {
      return completedFuture(history);
    }
    return readRun(nextRunId, event -> ResetHandler.isRequiredAfterResetPoint(request, event))
        .thenCompose(
            next -> {
              next.events().stream()
                  .filter(event -> ResetHandler.isRequiredAfterResetPoint(request, event))
                  .map(event -> ResetHandler.trimLaterEvent(request, event))
                  .forEach(this::addLaterEvent);
              return readLaterRuns(next);
            });
  }

  private void addLaterEvent(HistoryEvent event) {
    laterEventBytes += event.getSerializedSize();
    if (laterEventBytes > StateSizeLimit.MAX_TRANSITION_BYTES) {
      throw Errors.createInvalidArgument(
          "The signals and updates of later runs have over %d bytes.",
          StateSizeLimit.MAX_TRANSITION_BYTES);
    }
    laterEvents.add(event);
  }

  private String decideReset(WorkflowTransaction update, RunHistory base, RunHistory last) {
    Decision decision = update.getDecision();
    RunState current = decision.getRun();
    boolean isCurrent = current.getRunId().equals(last.run().getRunId());
    // Another attempt of this request can have reset the run since the search.
    boolean isOutdated =
        !getOriginRunId(decision.getState()).equals(searchedOriginRunId)
            || !update.isOnWinningBranch(base.tipId())
            || !update.isOnWinningBranch(last.tipId())
            || (Runs.isOpen(last.run()) && !(isCurrent && hasSameInputs(last.run(), current)));
    if (isOutdated && !StartHandler.isStartedBy(current, request.getRequestId())) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "Workflow %s changed while its history was read.".formatted(decision.getWorkflowId()));
    }
    return ResetHandler.reset(
        decision, request, new ResetBase(base.run(), base.events(), laterEvents, isCurrent));
  }

  private static String getOriginRunId(WorkflowState state) {
    RunState run = state.hasRun() ? state.getRun() : state.getDeletedRun();
    return run.getOrigin().getLineage().getOriginRunId();
  }

  private static boolean hasSameInputs(RunState first, RunState second) {
    return first.getSignalCount() == second.getSignalCount()
        && first.getCompletedUpdatesCount() == second.getCompletedUpdatesCount()
        && first.getUpdatesList().equals(second.getUpdatesList())
        && first
            .getVersioning()
            .getInfo()
            .getVersioningOverride()
            .equals(second.getVersioning().getInfo().getVersioningOverride());
  }

  private CompletableFuture<RunHistory> readRun(String runId, Predicate<HistoryEvent> filter) {
    return call.getPartition()
        .getHistoryReader()
        .readRunEvents(call.getKey(), runId, (_, event) -> filter.test(event));
  }
}
