package dev.anabranch.systemtest.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DescribeNamespaceRequest;
import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.enums.v1.EventType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicationScenarioTest {
  private static final ScenarioOptions OPTIONS = ScenarioOptions.DEFAULT.withNodesPerSite(1);
  private static final Duration TWO_TRIM_INTERVALS = Duration.ofSeconds(65);

  @Test
  void thirdSiteRelaysEntriesAroundACutLink() {
    Scenario scenario = Scenario.start(OPTIONS);
    ScenarioClient east = scenario.getSite("east").getClient();
    scenario.getNetwork().cutRoutes(Route.matchBothWays("east", "west"));

    east.startWorkflow("shipment", new Step.AwaitSignal("arrived"));
    east.signalWorkflow("shipment", "departed");
    scenario.awaitReplication();

    assertThat(scenario.getSite("west").getClient().getHistory("shipment", ""))
        .isEqualTo(east.getHistory("shipment", ""));
    scenario.finish();
  }

  @Test
  void newSiteTakesADeadSitesEntriesFromTheThirdSiteBeforeItActivates() {
    Scenario scenario = Scenario.start(OPTIONS);
    SimulatedSite east = scenario.getSite("east");
    ScenarioClient west = scenario.getSite("west").getClient();
    NetworkFault hold = scenario.getSite("west").holdReplication();
    scenario.getNetwork().cutRoutes(Route.matchBothWays("east", "west"));
    east.getClient().startWorkflow("shipment", new Step.AwaitSignal("arrived"));
    east.getClient().signalWorkflow("shipment", "arrived");
    scenario.awaitReplication(List.of("east", "central"));
    east.killNodes();
    hold.heal();

    west.failOverByForce();
    scenario.getSite("west").startWorker();

    west.awaitResult("shipment");
    assertThat(describeNamespace(west).getWindows(0).getStrandedEventCount()).isZero();
    scenario.checkConvergence(List.of("central", "west"));
  }

  @Test
  void lagCountsTheEventsThatAPeerLacksAndTheirAge() {
    Scenario scenario = Scenario.start(OPTIONS);
    SimulatedSite east = scenario.getSite("east");
    east.getClient().startWorkflow("shipment", new Step.AwaitSignal("arrived"));
    scenario.awaitReplication();
    scenario.runFor(Duration.ofSeconds(10));
    east.holdReplication();

    east.getClient().signalWorkflow("shipment", "departed");
    east.getClient().signalWorkflow("shipment", "cleared");
    scenario.runFor(Duration.ofSeconds(20));

    assertThat(describeNamespace(east.getClient()).getLagsList())
        .hasSize(2)
        .allSatisfy(
            lag -> {
              assertThat(lag.getEventCount()).isEqualTo(2);
              assertThat(lag.getAgeMillis()).isBetween(19_500L, 21_000L);
              assertThat(lag.getReachable()).isFalse();
            });
    scenario.finish();
  }

  @Test
  void siteBehindTheLogLimitHandsOverItsStrandedTailAndReceivesASnapshot() {
    Scenario scenario = Scenario.start(OPTIONS.withConfigValue("replication.log-limit", "1KiB"));
    SimulatedSite east = scenario.getSite("east");
    SimulatedSite west = scenario.getSite("west");
    east.getClient().startWorkflow("stranded", new Step.AwaitSignal("arrived"));
    scenario.awaitReplication();
    east.isolate();
    east.getClient().signalWorkflow("stranded", "arrived");
    east.killNodes();
    west.getClient().failOverByForce();
    west.startWorker();
    List<String> workflowIds = runShipments(west.getClient());
    scenario.runFor(TWO_TRIM_INTERVALS);

    scenario.healFaults();

    west.getClient().awaitResult("stranded");
    scenario.awaitReplication();
    assertThat(countSnapshotTransfers(scenario)).isPositive();
    assertSameHistories(workflowIds, east.getClient(), west.getClient());
    east.getClient().awaitEvents("stranded", EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED, 1);
    scenario.finish();
  }

  @Test
  void wipedStandbyReceivesASnapshotOfTrimmedLogsAndCanTakeOver() {
    Scenario scenario = Scenario.start(OPTIONS.withNodesPerSite(3));
    SimulatedSite east = scenario.getSite("east");
    SimulatedSite west = scenario.getSite("west");
    east.startWorker();
    List<String> workflowIds = runShipments(east.getClient());
    east.getClient().startWorkflow("open", new Step.AwaitSignal("arrived"));
    scenario.runFor(TWO_TRIM_INTERVALS);

    west.killNodes();
    west.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    west.startNodes();
    scenario.waitUntil("a snapshot is sent", () -> countSnapshotTransfers(scenario) > 0);
    scenario.runFor(Duration.ofSeconds(20));

    assertSameHistories(workflowIds, west.getClient(), east.getClient());
    west.getClient().failOverGracefully();
    west.startWorker();
    west.getClient().signalWorkflow("open", "arrived");
    west.getClient().awaitResult("open");
    scenario.finish();
  }

  @Test
  void logIsKeptForASiteThatIsBelowTheLimit() {
    Scenario scenario = Scenario.start(OPTIONS);
    SimulatedSite east = scenario.getSite("east");
    scenario.getSite("west").killNodes();
    east.startWorker();
    runShipments(east.getClient());
    scenario.runFor(TWO_TRIM_INTERVALS);

    scenario.finish();

    assertThat(countSnapshotTransfers(scenario)).isZero();
  }

  private static List<String> runShipments(ScenarioClient client) {
    List<String> workflowIds = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      String workflowId = "shipment-" + index;
      client.startWorkflow(workflowId, new Step.RunActivities(2, Duration.ofMillis(10), 0, false));
      client.awaitResult(workflowId);
      workflowIds.add(workflowId);
    }
    return workflowIds;
  }

  private static void assertSameHistories(
      List<String> workflowIds, ScenarioClient actual, ScenarioClient expected) {
    for (String workflowId : workflowIds) {
      assertThat(actual.getHistory(workflowId, "")).isEqualTo(expected.getHistory(workflowId, ""));
    }
  }

  private static long countSnapshotTransfers(Scenario scenario) {
    return scenario.getSites().stream()
        .mapToLong(site -> site.getCounterTotal("anabranch.replication.snapshot.transfers"))
        .sum();
  }

  private static DescribeNamespaceResponse describeNamespace(ScenarioClient client) {
    return client.call(
        AdminServiceGrpc.getDescribeNamespaceMethod(),
        DescribeNamespaceRequest.newBuilder().setNamespace(Scenario.NAMESPACE).build());
  }
}
