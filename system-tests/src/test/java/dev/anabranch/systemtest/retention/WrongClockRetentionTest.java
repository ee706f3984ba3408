package dev.anabranch.systemtest.retention;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.VirtualClock;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.MethodIds;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One wrong wall clock does not make retention delete a run early. */
class WrongClockRetentionTest {
  private static final Duration CLOCK_ERROR = Duration.ofDays(31);

  /** With several sites, all nodes of the active one have the wrong time, as from one source. */
  @ParameterizedTest
  @CsvSource({"3, 3, 3", "3, 1, 1", "1, 3, 1", "1, 1, 1"})
  void clockThatIsAheadDeletesNothing(int siteCount, int nodeCount, int wrongCount) {
    Scenario scenario = startScenario(siteCount, nodeCount);
    ScenarioClient east = scenario.getSite("east").getClient();
    closeWorkflow(east, "shipment");
    scenario.runFor(Duration.ofSeconds(5));

    for (int firstIndex = 0; firstIndex < nodeCount; firstIndex += wrongCount) {
      List<SimulatedNode> nodes =
          scenario.getSite("east").getNodes().subList(firstIndex, firstIndex + wrongCount);
      nodes.forEach(node -> node.getMachine().getClock().shiftWallClock(CLOCK_ERROR));
      scenario.runFor(Duration.ofSeconds(20));
      nodes.forEach(node -> node.getMachine().getClock().synchronizeWallClock());
      scenario.runFor(Duration.ofSeconds(15));
    }

    assertThat(east.listRuns()).hasSize(1);
    scenario.runFor(Duration.ofMinutes(3));
    assertThat(east.listRuns()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "3, 1, 1, false", "3, 3, 3, false", "2, 1, 1, false", "1, 3, 1, false",
    "3, 1, 1, true", "3, 3, 3, true", "2, 3, 1, true", "1, 3, 1, true"
  })
  void clockThatIsBehindDeletesNothing(
      int siteCount, int nodeCount, int wrongCount, boolean bootsWithError) {
    Scenario scenario = startScenario(siteCount, nodeCount);
    ScenarioClient east = scenario.getSite("east").getClient();
    int runCount = 0;

    for (int firstIndex = 0; firstIndex < nodeCount; firstIndex += wrongCount) {
      List<SimulatedNode> nodes =
          scenario.getSite("east").getNodes().subList(firstIndex, firstIndex + wrongCount);
      nodes.forEach(node -> node.getMachine().getClock().shiftWallClock(CLOCK_ERROR.negated()));
      if (bootsWithError) {
        nodes.forEach(node -> node.getMachine().killProcess());
        nodes.forEach(SimulatedNode::start);
        east.awaitActive();
      }
      for (int index = 0; index < 8; index++) {
        closeWorkflow(east, "shipment-" + runCount++);
      }
      nodes.forEach(node -> node.getMachine().getClock().synchronizeWallClock());
      scenario.runFor(Duration.ofSeconds(30));
    }

    assertThat(east.listRuns()).hasSize(runCount);
    scenario.runFor(Duration.ofMinutes(3));
    assertThat(east.listRuns()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void deadNodeOfAnotherSiteDoesNotHideItsClock(int deadIndex) {
    Scenario scenario = startScenario(3, 3);
    scenario.getSite("west").getNodes().get(deadIndex).getMachine().cutPower();
    scenario.runFor(Duration.ofSeconds(10));
    SimulatedSite east = scenario.getSite("east");
    List<VirtualClock> clocks =
        east.getNodes().stream().map(node -> node.getMachine().getClock()).toList();
    clocks.forEach(clock -> clock.shiftWallClock(CLOCK_ERROR.negated()));
    east.killNodes();
    east.startNodes();
    east.getClient().awaitActive();

    for (int index = 0; index < 8; index++) {
      closeWorkflow(east.getClient(), "shipment-" + index);
    }
    clocks.forEach(VirtualClock::synchronizeWallClock);
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(east.getClient().listRuns()).hasSize(8);
  }

  /** The first readings of the other clocks are lost, so an election precedes the comparison. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void gracePeriodDoesNotBeginOnAClockThatIsBehindAtItsStart(int wrongIndex) {
    Scenario scenario = startScenario(1, 3);
    SimulatedSite east = scenario.getSite("east");
    closeWorkflow(east.getClient(), "shipment");
    SimulatedNode wrongNode = east.getNodes().get(wrongIndex);
    wrongNode.getMachine().getClock().shiftWallClock(CLOCK_ERROR.negated());
    ByteString methodId = MethodIds.encodeMethodId("clock.read");
    NetworkFault loss =
        scenario
            .getNetwork()
            .dropMatchingFrames(_ -> true, frame -> frame.substring(1).startsWith(methodId));
    east.killNodes();
    east.startNodes();
    scenario.waitUntil(
        "a leader of the global group",
        () -> east.getNodes().stream().anyMatch(WrongClockRetentionTest::knowsGlobalLeader));
    loss.heal();

    east.getClient()
        .call(
            AdminServiceGrpc.getUpdateNamespaceMethod(),
            UpdateNamespaceRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setSettings(SettingsUpdate.newBuilder().setRetention(Durations.fromSeconds(1)))
                .build());
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(east.getClient().listRuns()).hasSize(1);
  }

  private static boolean knowsGlobalLeader(SimulatedNode node) {
    return node.findNode() != null
        && node.findNode().getReplicaHost().getStatuses().stream()
            .anyMatch(
                status ->
                    status.group().equals(GroupId.GLOBAL_METADATA) && status.leader() != null);
  }

  @Test
  void retryOfADeletedStartIsRecognizedAfterAClockWasBehind() {
    Scenario scenario = startScenario(3, 1);
    ScenarioClient east = scenario.getSite("east").getClient();
    VirtualClock clock = scenario.getSite("east").getNodes().getFirst().getMachine().getClock();
    clock.shiftWallClock(CLOCK_ERROR.negated());
    var start =
        scenario
            .getRequests()
            .createStart("shipment", scenario.getScripts().registerScript(List.of()));
    east.call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start);
    east.terminateWorkflow("shipment");
    scenario.runFor(Duration.ofMinutes(4));
    assertThat(east.listRuns()).isEmpty();

    clock.synchronizeWallClock();
    scenario.runFor(Duration.ofMinutes(1));
    east.call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start);
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(east.listRuns()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A single node has no other clock that could correct its close times",
      withExceptions = AssertionError.class)
  void onlyClockThatIsBehindDeletesNothing() {
    Scenario scenario = startScenario(1, 1);
    ScenarioClient east = scenario.getSite("east").getClient();
    VirtualClock clock = scenario.getNodes().getFirst().getMachine().getClock();
    clock.shiftWallClock(CLOCK_ERROR.negated());
    closeWorkflow(east, "shipment");

    clock.synchronizeWallClock();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(east.listRuns()).hasSize(1);
  }

  private static Scenario startScenario(int siteCount, int nodeCount) {
    return Scenario.start(
        ScenarioOptions.DEFAULT
            .withSites(ScenarioOptions.DEFAULT.sites().subList(0, siteCount))
            .withNodesPerSite(nodeCount)
            .withSettings(SettingsUpdate.newBuilder().setRetention(Durations.fromMinutes(3))));
  }

  private static void closeWorkflow(ScenarioClient client, String workflowId) {
    client.startWorkflow(workflowId);
    client.terminateWorkflow(workflowId);
  }
}
