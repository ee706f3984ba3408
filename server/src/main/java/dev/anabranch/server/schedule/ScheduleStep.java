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
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.WriteGate;
import dev.anabranch.server.store.WorkflowKey;
import io.temporal.api.common.v1.WorkflowExecution;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One step of a schedule: check the running workflow, commit which actions start, start them, and
 * commit the results.
 *
 * <p>A step that is repeated, after a crash or on another branch, sends the same workflow ID and
 * request ID for the same time. The start then finds its earlier run. If that run is stranded, the
 * two starts are a fork of one workflow ID, and one wins (R2). So no time fires twice on the
 * winning branch.
 */
public final class ScheduleStep implements JobStep {
  private final ServerCalls calls;

  public ScheduleStep(ServerCalls calls) {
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

  private CompletableFuture<ScheduleEditor> commitPlan(
      Partition partition, WorkflowKey key, String namespace, WorkflowState state) {
    ScheduleEditor stored = ScheduleEditor.loadSchedule(state.getRun());
    return new ScheduledWorkflows(calls, namespace, stored)
        .findClosedWorkflow()
        .thenComposeAsync(
            closed ->
                partition.updateWorkflow(
                    key,
                    update -> {
                      ScheduleEditor planned = planActions(update.getDecision(), closed, state);
                      if (planned.getProgress().getStartingActionsCount() > 0) {
                        requireConfirmedPlan(partition.getWriteGate(), update);
                      }
                      return planned;
                    }),
            partition.getSession().getLoop());
  }

  /** A workflow that can run a multi-site step starts only from a plan that cannot lose (R9). */
  private static void requireConfirmedPlan(WriteGate gate, WorkflowTransaction update) {
    String namespaceId = update.getKey().namespaceId();
    if (!gate.hasMultiSiteSteps(namespaceId)) {
      return;
    }
    if (!gate.canConfirmWrites(namespaceId)) {
      // A step that waited would delay the jobs of other namespaces. The runner retries this one.
      throw new ApiException(Code.UNAVAILABLE, "No second site can confirm a scheduled start.");
    }
    update.getConfirmationWait().requireConfirmation();
  }

  private static ScheduleEditor planActions(
      Decision decision, Optional<ClosedWorkflow> closed, WorkflowState stateBeforeLookup) {
    ScheduleEditor schedule = ScheduleEditor.loadSchedule(decision.getRun());
    ScheduleRollbacks rollbacks = new ScheduleRollbacks(decision, schedule);
    if (closed.isPresent()) {
      rollbacks.repeatStrandedStart(closed.get(), stateBeforeLookup);
      ScheduleActions.recordClose(schedule, closed.get());
    }
    rollbacks.bufferOrphanedActions();
    schedule.bufferDueActions(decision.getTimeMillis());
    if (schedule.getProgress().getStartingActionsCount() == 0) {
      ScheduleActions.selectStarts(schedule);
      schedule.getProgress().getStartingActionsList().forEach(rollbacks::recordInitiation);
    }
    rollbacks.terminateSkippedOrphans();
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
    return Futures.collectAll(actions.stream().map(workflows::startWorkflow).toList())
        .thenComposeAsync(
            runs ->
                partition.updateWorkflow(
                    key, update -> recordStarts(update.getDecision(), actions, runs)),
            partition.getSession().getLoop());
  }

  private static ScheduleEditor recordStarts(
      Decision decision, List<ScheduledAction> actions, List<Optional<WorkflowExecution>> runs) {
    ScheduleEditor schedule = ScheduleEditor.loadSchedule(decision.getRun());
    ScheduleRollbacks rollbacks = new ScheduleRollbacks(decision, schedule);
    for (int index = 0; index < actions.size(); index++) {
      ScheduledAction action = actions.get(index);
      runs.get(index).ifPresent(execution -> rollbacks.confirmStart(action, execution));
      ScheduleActions.recordStart(
          schedule, action, runs.get(index).orElse(null), decision.getTimeMillis());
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
}
