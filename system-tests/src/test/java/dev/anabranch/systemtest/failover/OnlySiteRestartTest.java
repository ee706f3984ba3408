package dev.anabranch.systemtest.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ManualTasks;
import dev.anabranch.systemtest.overload.OversizedHistoryScenarioTest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deployment of one site restarts while a worker holds an activity task. */
class OnlySiteRestartTest {
  private static final String QUEUE_NAME = OversizedHistoryScenarioTest.QUEUE_NAME;
  private static final Duration SETTLING_TIME = Duration.ofSeconds(5);

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withPartitionCount(1));
  private final SimulatedSite east = scenario.getSite("east");

  @BeforeEach
  void startWorkflow() {
    ManualTasks.startWorkflow(scenario, "shipment", QUEUE_NAME);
    scenario.runFor(SETTLING_TIME);
  }

  @Test
  void tokenStaysValidIfTheDisksAreCurrent() {
    ByteString token = startActivity();

    east.cutPower();
    east.startNodes();
    east.getClient().awaitActive();

    completeActivity(token);
  }

  /** After a copy of stopped nodes, the lost history has had a restart of its own. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tokenOfLostHistoryIsRefusedAfterAStartOnCopies(boolean copiesStoppedNodes) {
    if (copiesStoppedNodes) {
      east.killNodes();
    }
    List<VirtualDisk.Image> images = east.copyDisks();
    east.startNodes();
    ByteString lostToken = startActivity();

    scenario.expectLossOfUnsavedHistory();
    scenario.expectLossOfConfirmedHistory();
    east.restoreDisks(images, /* hasRestoredOption= */ false);

    verifyRefusal(lostToken);
  }

  @Test
  void tokenOfLostHistoryIsRefusedAfterAnAcceptedLoss() {
    List<SimulatedNode> nodes = east.getNodes();
    nodes.getLast().getMachine().killProcess();
    scenario.runFor(SETTLING_TIME);
    ByteString lostToken = startActivity();

    scenario.expectLossOfUnsavedHistory();
    scenario.expectLossOfConfirmedHistory();
    east.killNodes();
    nodes.subList(0, 2).forEach(node -> node.getMachine().getDisk().wipe());
    east.expectSecondFounding();
    nodes.getFirst().startAcceptingDataLoss();
    east.startNodes();

    verifyRefusal(lostToken);
  }

  private void verifyRefusal(ByteString lostToken) {
    ByteString token = startActivity();
    assertThat(token).isNotEqualTo(lostToken);
    assertThatThrownBy(() -> completeActivity(lostToken))
        .hasMessageContaining("invalid activityID");
    completeActivity(token);
  }

  private ByteString startActivity() {
    east.getClient().awaitActive();
    ManualTasks.completeTask(
        east.getClient(), QUEUE_NAME, List.of(OversizedHistoryScenarioTest.createActivity(0)));
    var poll =
        PollActivityTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(Runs.toNormalQueue(QUEUE_NAME));
    return east.getClient()
        .call(WorkflowServiceGrpc.getPollActivityTaskQueueMethod(), poll.build())
        .getTaskToken();
  }

  private void completeActivity(ByteString token) {
    var request =
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(token);
    east.getClient()
        .call(WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(), request.build());
  }
}
