package dev.anabranch.simulator;

import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPauseWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUnpauseWorkflowExecutionMethod;

import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DeliverLateSignalRequest;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;

/** Pauses open workflows for a moment, and delivers their late signals. */
final class OperatorLoad {
  private static final int MAX_INTERVAL_MILLIS = 1_500;

  private final Scenario scenario;
  private final Workload workload;
  private final RequestFactory requests;

  /** Independent of the scheduler's generator, so that a seed keeps its deployment and faults. */
  private final SplittableRandom random;

  OperatorLoad(Scenario scenario, Workload workload) {
    this.scenario = scenario;
    this.workload = workload;
    this.requests = scenario.getRequests();
    this.random = new SplittableRandom(~scenario.getScheduler().getSeed());
  }

  /** Runs until the workload stops. */
  void start() {
    workload.scheduleOperation(
        drawInterval(),
        () -> {
          List<WorkflowTree> openTrees =
              scenario.getLedger().getTrees().stream()
                  .filter(tree -> tree.getWorkflowId().startsWith(requests.getNamespace()))
                  .filter(tree -> tree.getWinningTip().isOpen())
                  .toList();
          openTrees.forEach(this::deliverLateSignals);
          if (!openTrees.isEmpty() && random.nextBoolean()) {
            pauseWorkflow(WeightedChoice.drawUniformly(random, openTrees).getWorkflowId());
          }
          start();
        });
  }

  private void pauseWorkflow(String workflowId) {
    workload.sendWrite(getPauseWorkflowExecutionMethod(), requests.createPause(workflowId));
    workload.scheduleOperation(
        drawInterval(),
        () ->
            workload.sendWrite(
                getUnpauseWorkflowExecutionMethod(), requests.createUnpause(workflowId)));
  }

  private void deliverLateSignals(WorkflowTree tree) {
    Set<String> lateIds = new TreeSet<>();
    for (StoredTransition transition : tree.getWinningTip().getBranch()) {
      for (TransitionRecord record : transition.getRecords()) {
        if (record.getInput().getDisposition() == InputDisposition.INPUT_DISPOSITION_LATE) {
          lateIds.add(record.getInput().getInputId());
        } else {
          lateIds.remove(record.getInput().getInputId());
        }
      }
    }
    for (String inputId : lateIds) {
      workload.sendWrite(
          AdminServiceGrpc.getDeliverLateSignalMethod(),
          DeliverLateSignalRequest.newBuilder()
              .setNamespace(requests.getNamespace())
              .setWorkflowId(tree.getWorkflowId())
              .setInputId(inputId)
              .build());
    }
  }

  private Duration drawInterval() {
    return Duration.ofMillis(random.nextInt(1, MAX_INTERVAL_MILLIS));
  }
}
