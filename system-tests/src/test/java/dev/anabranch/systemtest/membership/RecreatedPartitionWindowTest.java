package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Verify;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The source site of a forced failover loses the only replica of a stranded tail. */
final class RecreatedPartitionWindowTest {
  private static final Duration WAIT_TIME = Duration.ofSeconds(40);
  private static final List<String> WORKFLOW_IDS =
      IntStream.range(0, 12).mapToObj(index -> "shipment-" + index).toList();

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withPartitionCount(3)
              .withConfigValue("replicas", 1)
              .withAutomaticFailover(false));
  private final SimulatedSite east = scenario.getSite("east");
  private final ScenarioClient west = scenario.getSite("west").getClient();

  @BeforeEach
  void strandSignals() {
    WORKFLOW_IDS.forEach(workflowId -> east.getClient().startWorkflow(workflowId));
    scenario.awaitReplication();
    east.isolate();
    WORKFLOW_IDS.forEach(workflowId -> east.getClient().signalWorkflow(workflowId, "stranded"));
    west.failOverByForce();
    scenario.expectLossOfUnsavedHistory();
  }

  @Test
  void windowIsReportedAsLostIfTheSiteStartsEmpty() {
    east.killNodes();
    east.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    east.startNodes();

    verifyLossIsReported();
  }

  @Test
  void windowIsReportedAsLostIfAPartitionIsCreatedAgain() {
    SimulatedNode node = east.getNodes().getLast();
    node.getMachine().killProcess();
    node.getMachine().getDisk().wipe();
    node.startAcceptingDataLoss();

    verifyLossIsReported();
  }

  @Test
  void windowIsReportedAsLostIfTheNewPartitionRestartsBeforeItReachesTheDirectory() {
    SimulatedNode node = east.getNodes().getLast();
    node.getMachine().killProcess();
    node.getMachine().getDisk().wipe();
    node.startAcceptingDataLoss();
    scenario.runFor(WAIT_TIME);
    east.killNodes();
    east.startNodes();

    verifyLossIsReported();
  }

  @Test
  void windowIsNotReportedAsLostAfterARestartWithAllDisks() {
    east.killNodes();
    scenario.healFaults();
    scenario.runFor(WAIT_TIME);

    assertThat(WORKFLOW_IDS).allMatch(this::hasSignal);
    assertThat(west.describeNamespace().getNamespace().getFailovers(0).getSourceLost()).isFalse();
  }

  private void verifyLossIsReported() {
    scenario.runFor(WAIT_TIME);
    scenario.healFaults();
    scenario.runFor(WAIT_TIME);
    Verify.verify(
        east.getClient().describeNamespace().getUnavailablePartitionsList().isEmpty(),
        "east has an unavailable partition");
    Verify.verify(!WORKFLOW_IDS.stream().allMatch(this::hasSignal), "no stranded signal is lost");

    assertThat(west.describeNamespace().getWindows(0).getLost()).as("window.lost").isTrue();
  }

  private boolean hasSignal(String workflowId) {
    return west.getHistory(workflowId, "").stream()
        .anyMatch(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes);
  }
}
