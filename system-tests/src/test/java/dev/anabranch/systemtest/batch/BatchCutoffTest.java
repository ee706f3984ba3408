package dev.anabranch.systemtest.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.environment.VirtualClock;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.batch.v1.BatchOperationTermination;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A batch never selects a workflow that started after it, however late its steps run. */
final class BatchCutoffTest {
  private static final String JOB_ID = "cleanup";

  private final Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1));
  private final SimulatedSite eastSite = scenario.getSite("east");
  private final ScenarioClient east = eastSite.getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();

  @Test
  void batchWhoseFirstStepIsLateSparesALaterWorkflow() {
    east.startWorkflow("earlier");
    scenario.awaitReplication();
    eastSite.holdReplication();
    east.getChannel()
        .sendCall(
            WorkflowServiceGrpc.getStartBatchOperationMethod(),
            createRequest().setVisibilityQuery("ExecutionStatus = 'Running'").build(),
            ApiChannel.CALL_TIMEOUT);
    scenario.runFor(Duration.ofSeconds(1));
    eastSite.killNodes();
    west.failOverByForce();
    west.startWorkflow("later");

    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(60));

    assertThat(isOpen(west, "earlier")).isFalse();
    assertThat(isOpen(west, "later")).isTrue();
  }

  @Test
  void workflowIdSelectsASuccessorAndNotALaterChain() {
    eastSite.startWorker();
    Step awaitEnd = new Step.AwaitSignal("end");
    east.startWorkflow("reused", awaitEnd);
    east.startWorkflow(
        "continued", new Step.AwaitSignal("continue"), new Step.ContinueAsNew(), awaitEnd);
    StartBatchOperationRequest.Builder request = createRequest().setMaxOperationsPerSecond(0.2f);
    for (String workflowId : List.of("missing", "reused", "continued")) {
      request.addTargetExecutionsBuilder().setBusinessId(workflowId);
    }
    startBatch(request);
    scenario.runFor(Duration.ofSeconds(1));

    east.terminateWorkflow("reused");
    east.startWorkflow("reused", awaitEnd);
    east.signalWorkflow("continued", "continue");
    scenario.runFor(Duration.ofSeconds(20));

    assertThat(isOpen(east, "reused")).isTrue();
    assertThat(isOpen(east, "continued")).isFalse();
  }

  /** A run from the future raises the newest start time, and a slow clock lowers a later one. */
  @ParameterizedTest
  @CsvSource({"10, 0, true", "10, 0, false", "0, -10, true", "0, -10, false"})
  void laterWorkflowIsSparedWhateverTheClocks(
      int earlierOffsetMinutes, int laterOffsetMinutes, boolean usesQuery) {
    VirtualClock clock = eastSite.getNodes().getFirst().getMachine().getClock();
    clock.shiftWallClock(Duration.ofMinutes(earlierOffsetMinutes));
    List<String> earlierIds = List.of("z-first", "y-second", "x-third");
    earlierIds.forEach(east::startWorkflow);
    clock.synchronizeWallClock();
    StartBatchOperationRequest.Builder request = createRequest().setMaxOperationsPerSecond(0.2f);
    if (usesQuery) {
      request.setVisibilityQuery("ExecutionStatus = 'Running'");
    } else {
      earlierIds.forEach(id -> request.addTargetExecutionsBuilder().setBusinessId(id));
      request.addTargetExecutionsBuilder().setBusinessId("later");
    }
    startBatch(request);
    scenario.runFor(Duration.ofSeconds(1));

    clock.shiftWallClock(Duration.ofMinutes(laterOffsetMinutes));
    east.startWorkflow("later");
    clock.synchronizeWallClock();
    scenario.runFor(Duration.ofSeconds(60));

    assertThat(earlierIds).noneMatch(id -> isOpen(east, id));
    assertThat(isOpen(east, "later")).isTrue();
  }

  private static StartBatchOperationRequest.Builder createRequest() {
    return StartBatchOperationRequest.newBuilder()
        .setNamespace(Scenario.NAMESPACE)
        .setJobId(JOB_ID)
        .setReason("test")
        .setTerminationOperation(BatchOperationTermination.getDefaultInstance());
  }

  private void startBatch(StartBatchOperationRequest.Builder request) {
    east.call(WorkflowServiceGrpc.getStartBatchOperationMethod(), request.build());
  }

  private static boolean isOpen(ScenarioClient client, String workflowId) {
    return !client.describeRun(workflowId, "").getWorkflowExecutionInfo().hasCloseTime();
  }
}
