package dev.anabranch.simulator;

import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod;

import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.worker.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Adds short workflows that affect each other, so that most lag windows hold a message, a close, a
 * compensation, or an update before a signal. Clients also signal the children.
 */
public final class RelatedWorkflowLoad {
  private static final int WORKFLOW_COUNT = 3;
  private static final int MAX_STEP_COUNT = 4;
  private static final int MAX_INTERVAL_MILLIS = 600;

  private final Scenario scenario;
  private final Workload workload;
  private final RequestFactory requests;
  private final int maxChildSleepMillis;

  /** Independent of the scheduler's generator, so that a seed keeps its other draws. */
  private final SplittableRandom random;

  /** With {@code hasLongChildren}, many children outlast a failover. */
  public RelatedWorkflowLoad(Scenario scenario, Workload workload, boolean hasLongChildren) {
    this.maxChildSleepMillis = hasLongChildren ? 40_000 : 4_000;
    this.scenario = scenario;
    this.workload = workload;
    this.requests = scenario.getRequests();
    this.random = new SplittableRandom(~scenario.getScheduler().getSeed());
  }

  /** Runs until the workload stops. */
  public void start() {
    scheduleOperation(
        () -> {
          runOperation(drawWorkflowId());
          start();
        });
  }

  private void runOperation(String workflowId) {
    switch (random.nextInt(6)) {
      case 0 ->
          IntStream.range(1, MAX_STEP_COUNT).forEach(index -> sendSignal(workflowId + "/" + index));
      case 1 ->
          workload.sendWrite(
              getSignalWorkflowExecutionMethod(),
              requests.createSignal(workflowId, ScriptGenerator.AWAITED_SIGNAL_NAME));
      case 2 -> {
        workload.sendWrite(
            getUpdateWorkflowExecutionMethod(), requests.createUpdate(workflowId, "amend"));
        scheduleOperation(() -> sendSignal(workflowId));
      }
      default ->
          workload.sendWrite(
              getSignalWithStartWorkflowExecutionMethod(),
              requests.createSignalWithStart(
                  workflowId, scenario.getScripts().registerScript(drawScript()), "tracking"));
    }
  }

  private void scheduleOperation(Runnable operation) {
    workload.scheduleOperation(drawDuration(MAX_INTERVAL_MILLIS), operation);
  }

  private void sendSignal(String workflowId) {
    workload.sendWrite(
        getSignalWorkflowExecutionMethod(), requests.createSignal(workflowId, "tracking"));
  }

  private List<Step> drawScript() {
    // The winner waits here until the losing branch's signal arrives, together with its results.
    List<Step> steps =
        new ArrayList<>(List.of(new Step.AwaitSignal(ScriptGenerator.AWAITED_SIGNAL_NAME)));
    while (steps.size() < MAX_STEP_COUNT) {
      steps.add(
          switch (random.nextInt(8)) {
            case 0 -> new Step.Sleep(drawDuration(2_000));
            case 1 -> new Step.ContinueAsNew();
            case 2 -> drawSignalStep();
            case 3, 4 ->
                new Step.RunSignaledChild(
                    List.of(drawSignalStep(), new Step.Sleep(drawDuration(maxChildSleepMillis))));
            default -> new Step.RunCompensatedActivity(drawDuration(900));
          });
    }
    return steps;
  }

  private Step drawSignalStep() {
    return new Step.SendSignal(drawWorkflowId(), "message");
  }

  private String drawWorkflowId() {
    return Scenario.NAMESPACE + "-related-" + random.nextInt(WORKFLOW_COUNT);
  }

  private Duration drawDuration(int maxMillis) {
    return Duration.ofMillis(random.nextInt(1, maxMillis));
  }
}
