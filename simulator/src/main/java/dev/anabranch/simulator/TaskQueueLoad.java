package dev.anabranch.simulator;

import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPauseActivityMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getResetActivityMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUnpauseActivityMethod;

import com.google.protobuf.Message;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.grpc.MethodDescriptor;
import io.temporal.api.workflowservice.v1.PauseActivityRequest;
import io.temporal.api.workflowservice.v1.ResetActivityRequest;
import io.temporal.api.workflowservice.v1.UnpauseActivityRequest;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/** Makes tasks wait: changes the queue's limits, pauses activities, and stops all workers. */
final class TaskQueueLoad {
  private static final int MAX_INTERVAL_MILLIS = 2_000;
  private static final int MAX_DURATION_MILLIS = 5_000;
  private static final Duration CLEANUP_INTERVAL = Duration.ofSeconds(2);

  /** Longer than an offer without a fairness key lasts, so that only its row can restore it. */
  private static final Duration SUSPENSION_DURATION = Duration.ofSeconds(30);

  /** Longer than {@link IdlePollerInvariant} lets a task wait for the end of another. */
  private static final Duration LONG_STEP_DURATION = Duration.ofSeconds(4);

  private final Scenario scenario;
  private final Workload workload;
  private final WorkerPool workers;
  private final Coverage coverage;

  /** Independent of the scheduler's generator, so that a seed keeps its deployment and faults. */
  private final SplittableRandom random;

  private QueueLimits limits = QueueLimits.NONE;
  private boolean isSuspended;

  TaskQueueLoad(Scenario scenario, Workload workload, WorkerPool workers, Coverage coverage) {
    this.scenario = scenario;
    this.workload = workload;
    this.workers = workers;
    this.coverage = coverage;
    this.random = new SplittableRandom(Long.reverseBytes(scenario.getScheduler().getSeed()));
  }

  /** Returns the limits of the last request. */
  QueueLimits getLimits() {
    return limits;
  }

  /** Runs until the workload stops or {@link #suspendDispatch} is called. */
  void start() {
    workload.scheduleOperation(
        drawDuration(MAX_INTERVAL_MILLIS),
        () -> {
          // A change of a waiting activity would write its row again, and so hide a lost one.
          if (isSuspended) {
            return;
          }
          switch (random.nextInt(16)) {
            case 0 -> stopWorkers();
            case 1, 2, 3, 4 -> changeLimits();
            default -> changeActivities();
          }
          start();
        });
  }

  /**
   * Sets the queue's rate to 0 until the cleanup, starts workflows with long overlapping steps, and
   * runs the simulation meanwhile.
   */
  void suspendDispatch() {
    coverage.addCount("tasks.long-backlogs", 1);
    isSuspended = true;
    limits = QueueLimits.SUSPENDED;
    workload.sendWrite(AdminServiceGrpc.getUpdateTaskQueueMethod(), limits.toRequest());
    scenario.runFor(CLEANUP_INTERVAL);
    List<String> fairnessKeys = List.of("", QueueLimits.FIRST_KEY, "second");
    for (int index = 0; index < fairnessKeys.size(); index++) {
      scenario
          .getSites()
          .getFirst()
          .getClient()
          .startWorkflow(
              Scenario.NAMESPACE + "-backlog-" + index,
              new Step.RunOverlappingActivities(LONG_STEP_DURATION, fairnessKeys.get(index)));
    }
    scenario.runFor(SUSPENSION_DURATION);
  }

  /**
   * Lets every task start, under a concurrency limit that a leaked permit would exhaust. The
   * requests are repeated, because a delayed or stranded one can take effect later.
   */
  void startCleanup() {
    limits = limits.hasConcurrencyLimit() ? QueueLimits.FINAL : QueueLimits.NONE;
    sendToAllSites(AdminServiceGrpc.getUpdateTaskQueueMethod(), limits.toRequest());
    for (String workflowId : listWorkflowIds(PendingActivity::hasPause)) {
      sendToAllSites(getUnpauseActivityMethod(), createUnpause(workflowId));
    }
    scenario.getScheduler().schedule(CLEANUP_INTERVAL, this::startCleanup);
  }

  private void stopWorkers() {
    coverage.addCount("workers.absences", 1);
    workers.stopWorkers();
    workload.scheduleOperation(drawDuration(MAX_DURATION_MILLIS), workers::restartStoppedWorkers);
  }

  private void changeLimits() {
    limits = QueueLimits.drawLimits(random);
    workload.sendWrite(AdminServiceGrpc.getUpdateTaskQueueMethod(), limits.toRequest());
  }

  private void changeActivities() {
    List<String> workflowIds = listWorkflowIds(_ -> true);
    if (workflowIds.isEmpty()) {
      return;
    }
    String workflowId = WeightedChoice.drawUniformly(random, workflowIds);
    var execution = RequestFactory.createExecution(workflowId, "");
    if (random.nextInt(3) == 0) {
      workload.sendWrite(
          getResetActivityMethod(),
          ResetActivityRequest.newBuilder()
              .setNamespace(Scenario.NAMESPACE)
              .setExecution(execution)
              .setType(Step.ACTIVITY_TYPE)
              .build());
      return;
    }
    workload.sendWrite(
        getPauseActivityMethod(),
        PauseActivityRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setExecution(execution)
            .setType(Step.ACTIVITY_TYPE)
            .build());
    workload.scheduleOperation(
        drawDuration(MAX_DURATION_MILLIS),
        () -> workload.sendWrite(getUnpauseActivityMethod(), createUnpause(workflowId)));
  }

  private static UnpauseActivityRequest createUnpause(String workflowId) {
    return UnpauseActivityRequest.newBuilder()
        .setNamespace(Scenario.NAMESPACE)
        .setExecution(RequestFactory.createExecution(workflowId, ""))
        .setUnpauseAll(true)
        .build();
  }

  private List<String> listWorkflowIds(Predicate<PendingActivity> activityFilter) {
    return scenario.getLedger().getTrees().stream()
        .filter(tree -> tree.getWorkflowId().startsWith(Scenario.NAMESPACE))
        .filter(tree -> tree.getWinningTip().isOpen())
        .filter(
            tree ->
                scenario.getWinningState(tree).getRun().getActivitiesList().stream()
                    .anyMatch(activityFilter))
        .map(WorkflowTree::getWorkflowId)
        .toList();
  }

  private <Q extends Message, R extends Message> void sendToAllSites(
      MethodDescriptor<Q, R> method, Q request) {
    for (SimulatedSite site : scenario.getSites()) {
      site.getClient().getChannel().sendCall(method, request, ApiChannel.CALL_TIMEOUT);
    }
  }

  private Duration drawDuration(int maxMillis) {
    return Duration.ofMillis(random.nextInt(1, maxMillis));
  }
}
