package dev.anabranch.server.api.control;

import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_CONTINUED_AS_NEW;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.rpc.Code;
import dev.anabranch.engine.run.CloseEvents;
import dev.anabranch.engine.run.ResetBase;
import dev.anabranch.engine.run.ResetHandler;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.StateSizeLimit;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.RunStarted;
import dev.anabranch.server.leader.workflow.LeaderCall;
import dev.anabranch.server.leader.workflow.StartLookup;
import dev.anabranch.server.partition.RunHistory;
import dev.anabranch.server.partition.UpdateHold;
import dev.anabranch.server.partition.WorkflowTransaction;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Serves one reset at the partition leader. It reads the base run and its successors, and then
 * decides, provided that no input has entered their histories in between. Its retry holds the
 * workflow's updates while it reads.
 *
 * <p>Continue-as-new passes state on, so the reset run gets the inputs of those successors again. A
 * retry or a cron run starts afresh, and what it has handled must not be repeated. From the first
 * such run on, the reset takes only the events that no workflow task has handled. The same applies
 * to the signals of an open run that an earlier reset has separated from the base run.
 */
final class WorkflowReset {
  /** Bounds the time of the reset of an old cron run. */
  private static final int MAX_ABANDONED_RUN_COUNT = 200;

  private final LeaderCall call;
  private final ResetWorkflowExecutionRequest request;
  private final List<HistoryEvent> laterEvents = new ArrayList<>();
  private long laterEventBytes;
  private int abandonedRunCount;

  /** The chain's open run, if it is not among the successors of the base run. */
  private @Nullable RunHistory separatedRun;

  WorkflowReset(LeaderCall call, ResetWorkflowExecutionRequest request) {
    this.call = call;
    this.request = request;
  }

  CompletableFuture<ResetWorkflowExecutionResponse> resetWorkflow() {
    String runId = request.getWorkflowExecution().getRunId();
    return new StartLookup(call, request.getRequestId())
        .findEarlierResult()
        .thenCompose(
            earlier ->
                earlier.isPresent()
                    ? completedFuture(earlier.get().runId())
                    : call.getPartition()
                        .getHistoryReader()
                        .runResetOrTimeOut(call.getKey(), runId, () -> resetRun(runId)))
        .thenApply(
            newRunId -> ResetWorkflowExecutionResponse.newBuilder().setRunId(newRunId).build());
  }

  private CompletableFuture<String> resetRun(String baseRunId) {
    UpdateHold hold =
        call.isRetry() ? call.getPartition().holdUpdates(call.getKey()) : UpdateHold.NONE;
    return readRun(
            baseRunId,
            (run, event) ->
                ResetHandler.isRequired(request, event)
                    || UnhandledSignals.isRequiredInBaseRun(run, event))
        .thenCompose(
            base ->
                readContinuedRuns(base)
                    .thenCompose(this::readAbandonedRuns)
                    .thenCompose(last -> readSignalsOfEarlierResets(base, last))
                    .thenCompose(
                        last ->
                            hold.releaseUpdatesAfter(
                                () ->
                                    call.updateWorkflow(
                                        List.of(InputIds.forStart(request.getRequestId())),
                                        update -> decideReset(update, base, last)))))
        .whenComplete((_, _) -> hold.releaseUpdates());
  }

  /** Collects the events of the runs that continued from {@code history}, and returns the last. */
  private CompletableFuture<RunHistory> readContinuedRuns(RunHistory history) {
    if (history.run().getStatus() != WORKFLOW_EXECUTION_STATUS_CONTINUED_AS_NEW) {
      return completedFuture(history);
    }
    return readNextRun(history, (_, event) -> ResetHandler.isReapplied(request, event))
        .thenCompose(this::readContinuedRuns);
  }

  /** Reads the retry or cron run after {@code history} and its successors, and returns the last. */
  private CompletableFuture<RunHistory> readAbandonedRuns(RunHistory history) {
    if (CloseEvents.getNextRunId(history.run().getCloseEvent()).isEmpty()) {
      return completedFuture(history);
    }
    if (++abandonedRunCount > MAX_ABANDONED_RUN_COUNT) {
      return skipToLastRun(history, "");
    }
    return findRun(CloseEvents.getNextRunId(history.run().getCloseEvent()))
        .thenCompose(
            next -> {
              if (next.isEmpty()) {
                return skipToLastRun(history, "");
              }
              collectEvents(next.get(), this::isUnhandledInput);

              return readAbandonedRuns(next.get());
            });
  }

  /**
   * Returns the last successor of {@code history}, or {@code history} if that is unknown. The
   * search goes back from the run {@code runId} through the runs that earlier resets have
   * terminated.
   */
  private CompletableFuture<RunHistory> skipToLastRun(RunHistory history, String runId) {
    return findRun(runId)
        .thenCompose(
            later -> {
              if (later.isEmpty()
                  || !Runs.getFirstRunId(later.get().run())
                      .equals(Runs.getFirstRunId(history.run()))) {
                return completedFuture(history);
              }
              if (getOriginRunId(later.get()).equals(getOriginRunId(history))) {
                return completedFuture(collectEvents(later.get(), this::isUnhandledInput));
              }
              RunStarted origin = later.get().run().getOrigin();
              String earlierRunId =
                  origin.getRunId().equals(getOriginRunId(later.get()))
                      ? origin.getSignalBacklog().getSourceRunId()
                      : getOriginRunId(later.get());
              return earlierRunId.isEmpty()
                  ? completedFuture(history)
                  : skipToLastRun(history, earlierRunId);
            });
  }

  /** Collects the signals that are unhandled in or after {@code last}, and returns that run. */
  private CompletableFuture<RunHistory> readSignalsOfEarlierResets(
      RunHistory base, RunHistory last) {
    if (Runs.isOpen(last.run()) || !ResetHandler.includesSignals(request)) {
      return completedFuture(last);
    }
    return findRun("", (_, event) -> UnhandledSignals.isRequired(event))
        .thenApply(
            current -> {
              Optional<RunHistory> open =
                  current.filter(
                      history ->
                          Runs.isOpen(history.run())
                              && Runs.getFirstRunId(history.run())
                                  .equals(Runs.getFirstRunId(base.run())));
              collectUnhandledSignals(base, last, open);
              return last;
            });
  }

  private void collectUnhandledSignals(
      RunHistory base, RunHistory last, Optional<RunHistory> open) {
    List<HistoryEvent> lastRunBacklog;
    if (abandonedRunCount > 0) {
      lastRunBacklog = UnhandledSignals.listInTerminatedRun(last, open);
      lastRunBacklog.forEach(this::addLaterEvent);
    } else {
      // The reset already has all signals of the base run and of the runs that continued from it.
      lastRunBacklog = UnhandledSignals.listBacklog(last);
    }
    if (open.isEmpty()) {
      return;
    }
    separatedRun = open.get();
    if (!UnhandledSignals.hasRecordedBacklog(open.get().run())) {
      UnhandledSignals.listInOpenRun(open.get(), base, laterEvents).forEach(this::addLaterEvent);
      return;
    }
    boolean hasSameSource =
        UnhandledSignals.getBacklogSourceRunId(open.get().run())
            .equals(UnhandledSignals.getBacklogSourceRunId(last.run()));
    UnhandledSignals.listBacklog(open.get()).stream()
        .skip(hasSameSource ? lastRunBacklog.size() : 0)
        .forEach(this::addLaterEvent);
  }

  private static String getOriginRunId(RunHistory history) {
    return history.run().getOrigin().getLineage().getOriginRunId();
  }

  /** Reads the unhandled inputs of the run {@code runId}, unless it is deleted. */
  private CompletableFuture<Optional<RunHistory>> findRun(String runId) {
    return findRun(
        runId,
        (run, event) -> isUnhandledInput(run, event) || UnhandledSignals.isUnhandled(run, event));
  }

  private CompletableFuture<Optional<RunHistory>> findRun(
      String runId, BiPredicate<RunState, HistoryEvent> filter) {
    return readRun(runId, filter)
        .thenApply(Optional::of)
        .exceptionallyCompose(
            failure ->
                ApiException.fromFailure(failure).getCode() == Code.NOT_FOUND
                    ? completedFuture(Optional.empty())
                    : failedFuture(failure));
  }

  private boolean isUnhandledInput(RunState run, HistoryEvent event) {
    return Runs.isOpen(run)
        && event.getEventId() > run.getPreviousStartedEventId()
        && Updates.findRequest(event) == null
        && ResetHandler.isReapplied(request, event);
  }

  /** Reads the successor of {@code history}, and collects its events that pass {@code filter}. */
  private CompletableFuture<RunHistory> readNextRun(
      RunHistory history, BiPredicate<RunState, HistoryEvent> filter) {
    return readRun(CloseEvents.getNextRunId(history.run().getCloseEvent()), filter)
        .thenApply(next -> collectEvents(next, filter));
  }

  private RunHistory collectEvents(RunHistory history, BiPredicate<RunState, HistoryEvent> filter) {
    history.events().stream()
        .filter(event -> filter.test(history.run(), event))
        .forEach(this::addLaterEvent);
    return history;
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
    boolean isOutdated =
        !update.isOnWinningBranch(base.tipId())
            || hasChanged(update, last)
            || (separatedRun != null && hasChanged(update, separatedRun));
    if (isOutdated && !StartHandler.isStartedBy(current, request.getRequestId())) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "Workflow %s changed while its history was read.".formatted(decision.getWorkflowId()));
    }
    List<HistoryEvent> events = new ArrayList<>(laterEvents);
    RunHistory open = separatedRun != null ? separatedRun : last;
    if (Runs.isOpen(open.run())) {
      // A workflow task can have handled its signals since the read.
      open = new RunHistory(current, open.events(), open.tipId());
    }
    int backlogSize = UnhandledSignals.listBacklog(open).size();
    if (separatedRun != null) {
      current.getBufferedEventsList().stream()
          .filter(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
          .forEach(events::add);
      backlogSize += events.size() - laterEvents.size();
    }
    ResetBase.Backlog backlog =
        Runs.isOpen(open.run())
            ? new ResetBase.Backlog(UnhandledSignals.getBacklogSourceRunId(open.run()), backlogSize)
            : ResetBase.Backlog.NONE;
    return ResetHandler.reset(
        decision,
        request,
        new ResetBase(base.run(), base.events(), events, isCurrent, backlog),
        update::findInput);
  }

  private static boolean hasChanged(WorkflowTransaction update, RunHistory history) {
    RunState run = history.run();
    RunState current = update.getDecision().getRun();
    return !update.isOnWinningBranch(history.tipId())
        || (Runs.isOpen(run)
            && !(current.getRunId().equals(run.getRunId()) && hasSameInputs(run, current)));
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

  private CompletableFuture<RunHistory> readRun(
      String runId, BiPredicate<RunState, HistoryEvent> filter) {
    return call.getPartition().getHistoryReader().readRunEvents(call.getKey(), runId, filter);
  }
}
