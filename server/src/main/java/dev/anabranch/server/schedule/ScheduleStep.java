package dev.anabranch.server.schedule;

import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_CANCEL_OTHER;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_TERMINATE_OTHER;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.job.ScheduledAction;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.job.JobStep;
import dev.anabranch.server.job.ServerCalls;
import dev.anabranch.server.partition.Confirmations;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.store.WorkflowKey;
import io.temporal.api.common.v1.WorkflowExecution;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One step of a schedule: check the running workflow, commit which actions start, start them, and
 * commit the results.
 *
 * <p>A step that is repeated, after a crash or on another branch, sends the same workflow ID and
 * request ID for the same time. The start then finds its earlier run. If that run is stranded, the
 * two starts are a fork of one workflow ID, and one wins (R2). So no time fires twice on the
 * winning branch.
 */
final class ScheduleStep implements JobStep {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScheduleStep.class);

  private final ServerCalls calls;
  private final CloseConfirmations confirmations;

  ScheduleStep(ServerCalls calls, CloseConfirmations confirmations) {
    this.confirmations = confirmations;
    this.calls = calls;
  }

  @Override
  public CompletableFuture<?> runStep(Partition partition, WorkflowKey key) {
    String namespace = calls.getNamespaceName(key.namespaceId());
    return partition
        .readWorkflow(key)
        .thenCompose(snapshot -> commitPlan(partition, key, namespace, snapshot.state()))
        .thenCompose(
            planned ->
                runActions(partition, key, new ScheduledWorkflows(calls, namespace, planned)));
  }

  /** Stores the outcome while its run exists. A missing run can be stranded, and still arrive. */
  @Override
  public CompletableFuture<?> pollJob(Partition partition, WorkflowKey key) {
    String namespace = calls.getNamespaceName(key.namespaceId());
    return partition
        .readWorkflow(key)
        .thenApply(snapshot -> ScheduleEditor.loadSchedule(snapshot.state().getRun()))
        .thenCompose(
            schedule -> new ScheduledWorkflows(calls, namespace, schedule).findClosedWorkflow())
        .thenComposeAsync(
            closed ->
                closed.isEmpty() || closed.get().isMissing()
                    ? CompletableFuture.completedFuture(false)
                    : runStep(partition, key).thenApply(_ -> true),
            partition.getSession().getLoop());
  }

  private CompletableFuture<ScheduleEditor> commitPlan(
      Partition partition, WorkflowKey key, String namespace, WorkflowState state) {
    ScheduleEditor stored = ScheduleEditor.loadSchedule(state.getRun());
    ScheduledWorkflows workflows = new ScheduledWorkflows(calls, namespace, stored);
    long version = partition.getWriteLease().findWritableVersion(key.namespaceId()).orElse(0);
    CompletableFuture<List<WorkflowExecution>> reopened =
        stored.getProgress().getReopeningCheckVersion() == version
            ? CompletableFuture.completedFuture(List.of())
            : workflows.listReopenedWorkflows();
    CompletableFuture<OrphanStates> orphans =
        OrphanStates.readStates(partition, key, state, workflows);
    return workflows
        .findClosedWorkflow()
        .thenCompose(closed -> checkClose(key, closed))
        .thenCompose(
            close ->
                orphans.thenCombine(
                    reopened, (states, runs) -> new Lookup(state, version, close, states, runs)))
        .thenComposeAsync(
            lookup ->
                partition.updateWorkflow(
                    key,
                    update -> {
                      ScheduleEditor planned = planActions(update.getDecision(), lookup);
                      if (planned.getProgress().getStartingActionsCount() > 0) {
                        requireConfirmedPlan(partition.getConfirmations(), update);
                      }
                      return planned;
                    }),
            partition.getSession().getLoop());
  }

  /** A deletion is a close. It can roll back alone even if the start is still unconfirmed. */
  private CompletableFuture<Optional<Close>> checkClose(
      WorkflowKey key, Optional<ClosedWorkflow> closed) {
    if (closed.isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return confirmations
        .checkClose(key.namespaceId(), closed.get())
        .thenApply(isFinal -> Optional.of(new Close(closed.get(), isFinal)));
  }

  /** A workflow that can run a multi-site step starts only from a plan that cannot lose (R9). */
  private static void requireConfirmedPlan(
      Confirmations confirmations, WorkflowTransaction update) {
    String namespaceId = update.getKey().namespaceId();
    if (!confirmations.hasMultiSiteSteps(namespaceId)) {
      return;
    }
    if (!confirmations.canConfirmWrites(namespaceId)) {
      // A step that waited would delay the jobs of other namespaces. The runner retries this one.
      throw new ApiException(Code.UNAVAILABLE, "No second site can confirm a scheduled start.");
    }
    update.getConfirmationWait().requireConfirmation();
  }

  private static ScheduleEditor planActions(Decision decision, Lookup lookup) {
    ScheduleEditor schedule = ScheduleEditor.loadSchedule(decision);
    ScheduleRollbacks rollbacks = new ScheduleRollbacks(decision, schedule);
    boolean awaitsConfirmation = lookup.close().filter(close -> !close.isFinal()).isPresent();
    if (lookup.close().isPresent() && !awaitsConfirmation) {
      ClosedWorkflow closed = lookup.close().get().workflow();
      rollbacks.repeatStrandedStart(closed, lookup.state());
      if (ScheduleActions.recordClose(schedule, closed)) {
        ScheduleActions.pauseOnFailure(decision, schedule, closed);
        ScheduleActions.dropExpiredActions(schedule, decision.getTimeMillis());
      }
    }
    if (lookup.failoverVersion() == decision.getFailoverVersion()) {
      rollbacks.trackReopenedWorkflows(lookup.reopened());
    }
    rollbacks.bufferOrphanedActions();
    if (schedule.getActionLimit().awaitsOrphans() && lookup.orphans().knowsAllOrphans(decision)) {
      schedule.getProgress().clearHasUnreservedTime();
      ScheduleActions.dropExpiredActions(schedule, decision.getTimeMillis());
    }
    if (lookup.orphans().isComplete() && decision.getState().getOrphanedChildrenCount() == 0) {
      schedule.getActionLimit().releaseReservations();
    }
    schedule.bufferDueActions(decision.getTimeMillis());
    rollbacks.adoptFinishedOrphans(lookup.orphans());
    if (schedule.getProgress().getStartingActionsCount() == 0) {
      ScheduleActions.selectStarts(schedule, awaitsConfirmation);
      rollbacks.recordInitiations(lookup.orphans());
    }
    rollbacks.terminateSkippedOrphans(lookup.orphans());
    schedule.saveSchedule(decision);
    decision.claimVersion();
    return schedule;
  }

  private static CompletableFuture<?> runActions(
      Partition partition, WorkflowKey key, ScheduledWorkflows workflows) {
    List<ScheduledAction> actions = workflows.schedule().getProgress().getStartingActionsList();
    if (actions.isEmpty()) {
      return stopRunningWorkflow(workflows);
    }
    return Futures.collectAll(actions.stream().map(action -> tryStart(workflows, action)).toList())
        .thenComposeAsync(
            results ->
                partition.updateWorkflow(
                    key,
                    update ->
                        recordStarts(
                            update.getDecision(),
                            results.stream().flatMap(Optional::stream).toList())),
            partition.getSession().getLoop());
  }

  /** Completes with empty if a later step must repeat the start. The others are recorded. */
  private static CompletableFuture<Optional<ActionResult>> tryStart(
      ScheduledWorkflows workflows, ScheduledAction action) {
    return workflows
        .startWorkflow(action)
        .thenApply(start -> Optional.of(new ActionResult(action, start.orElse(null))))
        .exceptionally(
            failure -> {
              LOGGER.debug(
                  "Schedule {} will repeat a start: {}",
                  workflows.schedule().getDefinition().getScheduleId(),
                  Futures.requireApiException(failure).getMessage());
              return Optional.empty();
            });
  }

  private static ScheduleEditor recordStarts(Decision decision, List<ActionResult> results) {
    ScheduleEditor schedule = ScheduleEditor.loadSchedule(decision);
    ScheduleRollbacks rollbacks = new ScheduleRollbacks(decision, schedule);
    for (ActionResult result : results) {
      if (result.start() != null) {
        rollbacks.confirmStart(result.action(), result.start().execution());
      }
      ScheduleActions.recordStart(
          schedule, result.action(), result.start(), decision.getTimeMillis());
    }
    schedule.saveSchedule(decision);
    return schedule;
  }

  private static CompletableFuture<?> stopRunningWorkflow(ScheduledWorkflows workflows) {
    ScheduleEditor schedule = workflows.schedule();
    for (WorkflowExecution running : schedule.getProgress().getInfo().getRunningWorkflowsList()) {
      if (ScheduleActions.hasBufferedPolicy(schedule, SCHEDULE_OVERLAP_POLICY_TERMINATE_OTHER)) {
        return workflows.terminateWorkflow(running);
      }
      if (ScheduleActions.hasBufferedPolicy(schedule, SCHEDULE_OVERLAP_POLICY_CANCEL_OTHER)) {
        return workflows.cancelWorkflow(running);
      }
    }
    return CompletableFuture.completedFuture(true);
  }

  /** What the step has read about the workflows that {@code state} names. */
  private record Lookup(
      WorkflowState state,
      long failoverVersion,
      Optional<Close> close,
      OrphanStates orphans,
      List<WorkflowExecution> reopened) {}

  /** The close of the running workflow. {@code isFinal} is false if it can roll back. */
  private record Close(ClosedWorkflow workflow, boolean isFinal) {}

  /** {@code start} is null if the start was refused for good. */
  private record ActionResult(ScheduledAction action, ScheduledWorkflows.@Nullable Start start) {}
}
