package dev.anabranch.server.api.batch;

import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.frontend.WorkflowCall;
import dev.anabranch.protocol.frontend.WorkflowReply;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.job.BatchProgress;
import dev.anabranch.protocol.job.BatchSegment;
import dev.anabranch.protocol.job.BatchTarget;
import dev.anabranch.protocol.job.InspectTargetRequest;
import dev.anabranch.protocol.job.TargetStatus;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.protocol.state.ChainStart;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.api.frontend.WorkflowApi;
import dev.anabranch.server.api.frontend.WorkflowRouter;
import dev.anabranch.server.api.job.ServerCalls;
import dev.anabranch.server.leader.workflow.CallKind;
import dev.anabranch.server.leader.workflow.LeaderCall;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import dev.anabranch.server.partition.WorkflowTransaction;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads the status of a batch's target at the leader of its partition. Thread-safe. */
final class TargetInspector {
  private static final WorkflowMethod<InspectTargetRequest, TargetStatus> INSPECT_TARGET =
      new WorkflowMethod<>(
          new PeerMethod<>(
              "workflow.InspectTarget",
              TrafficClass.DATA,
              WorkflowCall.parser(),
              WorkflowReply.parser()),
          CallKind.READ,
          Duration.ZERO,
          InspectTargetRequest.parser(),
          TargetStatus.parser());

  private final WorkflowRouter router;
  private final ServerCalls calls;

  /** Registers the handler at this node's partition leaders. */
  TargetInspector(WorkflowApi workflowApi, ServerCalls calls) {
    this.router = workflowApi.getRouter();
    this.calls = calls;
    workflowApi.getEndpoint().register(INSPECT_TARGET, TargetInspector::readStatus);
  }

  CompletableFuture<TargetStatus> inspectTarget(
      String namespace, BatchProgress progress, BatchSegment segment, BatchTarget target) {
    InspectTargetRequest.Builder request =
        InspectTargetRequest.newBuilder()
            .setTarget(target)
            .setMaxStartTimeMillis(progress.getMaxStartTimeMillis())
            .setSegment(segment);
    // The router throws for an invalid ID, which must fail only this target.
    return completedFuture(target.getExecution().getWorkflowId())
        .thenApply(workflowId -> router.resolveWorkflow(namespace, workflowId))
        .thenCompose(
            key -> {
              if (progress.getCutoffIdsCount() > 0) {
                request.setCutoffId(
                    progress.getCutoffIds(key.getPartitionIndex(progress.getCutoffIdsCount())));
              }
              return router.callWorkflow(
                  INSPECT_TARGET, key, request.build(), calls.createContext());
            });
  }

  private static CompletableFuture<TargetStatus> readStatus(
      LeaderCall call, InspectTargetRequest request) {
    return call.updateWorkflowAndAwait(update -> readStatus(call, update, request));
  }

  private static CompletableFuture<TargetStatus> readStatus(
      LeaderCall call, WorkflowTransaction update, InspectTargetRequest request) {
    Decision decision = update.getDecision();
    RunState current = decision.getRun();
    BatchTarget target = request.getTarget();
    boolean namesRun = !target.getExecution().getRunId().isEmpty();
    boolean canTailWin = Runs.isOpen(current) ? update.canTailWin() : update.isWorkflowUnknown();
    boolean hasOpenLagWindow =
        call.getPartition().getLagWindows().hasOpenLagWindow(call.getKey().namespaceId());
    TargetStatus.Builder status =
        TargetStatus.newBuilder().setChainToken(Runs.getChainToken(current));
    if (!namesRun && !Runs.isOpen(current)) {
      status
          .setMayArrive(canTailWin || update.mayHavePendingInputs())
          .setMayBeOpened(hasOpenLagWindow || update.mayHavePendingInputs());
    }
    boolean isChainOpen =
        target.getIsOpen()
            && Runs.isOpen(current)
            && Runs.getFirstRunId(current).equals(target.getFirstRunId());
    return findRun(call, current, namesRun ? target.getExecution().getRunId() : current.getRunId())
        // The continue-as-new that started the selected run can be stranded.
        .thenApply(run -> run.isEmpty() && isChainOpen ? Optional.of(current) : run)
        .thenCompose(
            found -> {
              if (found.isEmpty()) {
                return completedFuture(
                    status.setMayArrive(status.getMayArrive() || canTailWin).build());
              }
              RunState run = found.get();
              boolean wasOpen =
                  target.getIsOpen()
                      || Times.toMillis(run.getCloseEvent().getEventTime())
                          > request.getMaxStartTimeMillis()
                      || Runs.findChainStart(current)
                          .filter(start -> isLaterChain(request, start))
                          .isPresent();
              status
                  .setIsReplaced(
                      (wasOpen && Runs.isOpen(current) && !isChainOpen)
                          || (target.getIsOpen()
                              && current.getStatus() == WORKFLOW_EXECUTION_STATUS_TERMINATED))
                  .getRunBuilder()
                  .setExecution(Runs.toExecution(call.getKey().workflowId(), run.getRunId()))
                  .setFirstRunId(Runs.getFirstRunId(run))
                  .setIsOpen(namesRun ? target.getIsOpen() : Runs.isOpen(run));
              return findChainStart(call, run)
                  .thenAccept(
                      start -> start.ifPresent(each -> addChainStart(call, request, each, status)))
                  .thenApply(_ -> status.build());
            });
  }

  private static CompletableFuture<Optional<ChainStart>> findChainStart(
      LeaderCall call, RunState run) {
    Optional<ChainStart> start = Runs.findChainStart(run);
    return start.isPresent()
        ? completedFuture(start)
        : findRun(call, run, Runs.getFirstRunId(run))
            .thenApply(first -> first.flatMap(Runs::findChainStart));
  }

  private static void addChainStart(
      LeaderCall call,
      InspectTargetRequest request,
      ChainStart start,
      TargetStatus.Builder status) {
    TransitionId startId = start.getTransitionId();
    Watermark windowStart =
        call.getPartition()
            .getLagWindows()
            .getWindowStart(
                call.getKey().namespaceId(),
                startId.getFailoverVersion(),
                request.getSegment().getFailoverVersion());
    status
        .setIsLaterChain(isLaterChain(request, start))
        .setHasStrandedStart(
            request.getSegment().getAwaitedVersionsList().contains(startId.getFailoverVersion())
                && startId.getOriginSequence() > windowStart.getSequence());
  }

  private static boolean isLaterChain(InspectTargetRequest request, ChainStart start) {
    return request.hasCutoffId()
        ? !TransitionIds.isAfter(request.getCutoffId(), start.getTransitionId())
        : start.getTimeMillis() > request.getMaxStartTimeMillis();
  }

  /** Returns the run {@code runId} of the winning branch, which can be {@code knownRun}. */
  private static CompletableFuture<Optional<RunState>> findRun(
      LeaderCall call, RunState knownRun, String runId) {
    if (runId.equals(knownRun.getRunId())) {
      return completedFuture(runId.isEmpty() ? Optional.empty() : Optional.of(knownRun));
    }
    return call.getPartition()
        .readRun(call.getKey(), runId)
        .thenApply(
            run ->
                Optional.of(run)
                    .filter(_ -> !RollbackTermination.LOST_START.matchesEvent(run.getCloseEvent())))
        .exceptionally(
            failure -> {
              ServerCalls.requirePermanentFailure(failure);
              return Optional.empty();
            });
  }
}
