package dev.anabranch.server.api.schedule;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED;
import static io.temporal.api.enums.v1.ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_CANCEL_OTHER;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_TERMINATE_OTHER;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.child.Orphans;
import dev.anabranch.engine.message.MessageIds;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.job.ScheduledAction;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.api.job.Job;
import dev.anabranch.server.api.job.JobIntents;
import dev.anabranch.server.api.job.JobStep;
import dev.anabranch.server.api.job.ServerCalls;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One step of a schedule: check the running workflow, confirm which actions start, start them, and
 * commit the results.
 *
 * <p>A step that is repeated, after a crash or a failover, sends the same workflow ID and request
 * ID. The start then finds its earlier run. If that run is stranded, the two starts are a fork of
 * one workflow ID, and one wins (R2). So no time fires twice on the winning branch.
 */
record ScheduleStep(ServerCalls calls, JobIntents intents, NodeClock clock) implements JobStep {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScheduleStep.class);

  @Override
  public CompletableFuture<?> runStep(Partition partition, WorkflowKey key) {
    return findClosedWorkflow(partition, key)
        .thenCompose(closed -> advanceSchedule(partition, key, closed));
  }

  /** Stores the outcome while its run exists. */
  @Override
  public CompletableFuture<?> pollJob(Partition partition, WorkflowKey key) {
    return findClosedWorkflow(partition, key)
        .thenCompose(
            closed ->
                closed.isEmpty()
                    ? completedFuture(false)
                    : advanceSchedule(partition, key, closed));
  }

  /** The next start must not survive a failover that undoes the close or the deletion. */
  private CompletableFuture<Optional<ClosedWorkflow>> findClosedWorkflow(
      Partition partition, WorkflowKey key) {
    String namespace = calls.getNamespaceName(key.namespaceId());
    return partition
        .readWorkflow(key)
        .thenApply(snapshot -> ScheduleEditor.loadSchedule(snapshot.state().getRun()))
        .thenCompose(
            schedule ->
                findConfirmedClose(
                    new ScheduledWorkflows(calls, namespace, schedule),
                    isAwaitingDeadSite(partition, key.namespaceId())))
        .thenApplyAsync(Function.identity(), partition.getSession().getLoop());
  }

  /**
   * Returns whether only a site that is down delays the close of an unknown workflow. The schedule
   * would start nothing until that site returns, so it lets any tail of the workflow lose.
   */
  private boolean isAwaitingDeadSite(Partition partition, String namespaceId) {
    return calls.getNamespace(namespaceId).hasDetachment()
        && partition.getConfirmations().canConfirmWrites(namespaceId);
  }

  /** The confirmation covers the branch that wins by then, so the close is read again after it. */
  private CompletableFuture<Optional<ClosedWorkflow>> findConfirmedClose(
      ScheduledWorkflows workflows, boolean permitsRollbackOfStart) {
    return workflows
        .findClosedWorkflow()
        .thenCompose(
            closed ->
                closed.isEmpty()
                    ? completedFuture(closed)
                    : intents
                        .confirmWorkflow(
                            workflows.namespace(),
                            closed.get().execution().getWorkflowId(),
                            permitsRollbackOfStart)
                        .thenCompose(_ -> workflows.findClosedWorkflow())
                        .thenApply(current -> current.filter(closed.get()::equals)));
  }

  private CompletableFuture<Boolean> advanceSchedule(
      Partition partition, WorkflowKey key, Optional<ClosedWorkflow> closed) {
    return JobIntents.commitIntent(partition, key, decision -> planActions(decision, closed))
        .thenCompose(planned -> runActions(partition, key, planned));
  }

  private static Plan planActions(Decision decision, Optional<ClosedWorkflow> closed) {
    ScheduleEditor schedule = ScheduleEditor.loadSchedule(decision.getRun());
    if (closed.isPresent() && ScheduleActions.recordClose(schedule, closed.get())) {
      ScheduleActions.pauseOnFailure(decision, schedule, closed.get());
    }
    // An earlier release has suspended them.
    Orphans.terminateOrphans(decision, _ -> true);
    // A repeated start must not wait for the confirmation of later times.
    boolean isNew = schedule.getProgress().getStartingActionsCount() == 0;
    List<ScheduledAction> expiringActions = new ArrayList<>();
    if (isNew) {
      List<ScheduledAction> earlierActions =
          List.copyOf(schedule.getProgress().getBufferedActionsList());
      schedule.bufferDueActions(decision.getTimeMillis());
      ScheduleActions.selectStarts(schedule);
      for (ScheduledAction.Builder action :
          schedule.getProgress().getStartingActionsBuilderList()) {
        boolean canExpire = ScheduleActions.canExpire(action.build(), earlierActions);
        recordInitiation(decision, schedule, action);
        if (canExpire) {
          expiringActions.add(action.build());
        }
      }
    }
    schedule.saveSchedule(decision);
    return new Plan(decision.getState(), expiringActions);
  }

  /**
   * Without a confirmation quorum, this branch can lose after the start. The record then makes the
   * workflow an orphan, like a child.
   */
  private static void recordInitiation(
      Decision decision, ScheduleEditor schedule, ScheduledAction.Builder action) {
    String derivedId = schedule.getStartRequestId(action.build());
    String requestId = MessageIds.getUnusedId(decision.getState(), derivedId);
    if (!requestId.equals(derivedId)) {
      action.setRequestId(requestId);
    }
    HistoryEvent.Builder event =
        decision.createEvent(EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED);
    event
        .getStartChildWorkflowExecutionInitiatedEventAttributesBuilder()
        .setWorkflowId(
            ScheduledWorkflows.createStartRequest(schedule, action.build()).getWorkflowId())
        .setParentClosePolicy(PARENT_CLOSE_POLICY_ABANDON);
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setUndeliveredEvent(event)
            .setInput(
                Orphans.createInitiationReceipt(decision.getRun(), requestId)
                    .setScheduledAction(action.build().toByteString())));
  }

  private CompletableFuture<Boolean> runActions(
      Partition partition, WorkflowKey key, Plan planned) {
    ScheduleEditor schedule = ScheduleEditor.loadSchedule(planned.state().getRun());
    var workflows =
        new ScheduledWorkflows(calls, calls.getNamespaceName(key.namespaceId()), schedule);
    List<ScheduledAction> actions = schedule.getProgress().getStartingActionsList();
    if (actions.isEmpty()) {
      return stopRunningWorkflow(workflows).thenApply(_ -> true);
    }
    return Futures.collectAll(
            actions.stream().map(action -> tryStart(workflows, action, planned)).toList())
        .thenApply(results -> results.stream().flatMap(Optional::stream).toList())
        .thenComposeAsync(
            results ->
                partition.updateWorkflow(
                    key, update -> recordStarts(update.getDecision(), schedule.getJob(), results)),
            partition.getSession().getLoop());
  }

  /** Completes with empty if a later step must repeat the start. The others are recorded. */
  private CompletableFuture<Optional<ActionResult>> tryStart(
      ScheduledWorkflows workflows, ScheduledAction action, Plan planned) {
    if (planned.expiringActions().contains(action)
        && !workflows
            .schedule()
            .isInCatchUpWindow(action.getDueTimeMillis(), clock.getWallClockMillis())) {
      return completedFuture(Optional.of(new ActionResult(action, null, /* isMissed= */ true)));
    }
    String scheduleId = workflows.schedule().getDefinition().getScheduleId();
    String workflowId =
        ScheduledWorkflows.createStartRequest(workflows.schedule(), action).getWorkflowId();
    // A schedule's only messages are the terminations of its orphans.
    boolean mayMeetOrphan =
        planned.state().getOutboxList().stream()
            .anyMatch(message -> message.getTarget().getWorkflowId().equals(workflowId));
    return workflows
        .startWorkflow(action)
        .thenApply(run -> Optional.of(new ActionResult(action, run, /* isMissed= */ false)))
        .exceptionally(
            failure -> {
              ApiException error = Futures.requireApiException(failure);
              if (!ServerCalls.isPermanentFailure(error) || mayMeetOrphan) {
                LOGGER.debug("Schedule {} will repeat a start: {}", scheduleId, error.getMessage());
                return Optional.empty();
              }
              LOGGER.warn(
                  "Schedule {} did not start {}: {}", scheduleId, workflowId, error.getMessage());
              return Optional.of(new ActionResult(action, null, /* isMissed= */ false));
            });
  }

  private static boolean recordStarts(
      Decision decision, Job plannedJob, List<ActionResult> results) {
    ScheduleEditor schedule = ScheduleEditor.loadSchedule(decision.getRun());
    if (!schedule
        .getJob()
        .definition()
        .getCreationRequestId()
        .equals(plannedJob.definition().getCreationRequestId())) {
      // Another schedule has taken the ID.
      return false;
    }
    for (ActionResult result : results) {
      ScheduleActions.recordStart(
          schedule, result.action(), result.run(), decision.getTimeMillis());
      if (result.isMissed()) {
        schedule.countMissedTime();
        schedule.addRemainingActions(1);
      }
    }
    schedule.saveSchedule(decision);
    return true;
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
    return completedFuture(true);
  }

  /**
   * {@code expiringActions} are the starting actions to which the catch-up window applies. It has
   * none that an earlier step can have started.
   */
  private record Plan(WorkflowState state, List<ScheduledAction> expiringActions) {}

  /**
   * The end of a starting action.
   *
   * @param run null if no workflow has started
   * @param isMissed true if the confirmation of the plan has outlasted the catch-up window
   */
  private record ActionResult(
      ScheduledAction action, @Nullable WorkflowExecution run, boolean isMissed) {}
}
