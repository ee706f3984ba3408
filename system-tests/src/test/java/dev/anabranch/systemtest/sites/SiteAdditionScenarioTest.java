package dev.anabranch.systemtest.sites;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.rpc.Code;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.SignalProbe;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SiteAdditionScenarioTest {
  private static final List<String> SITES = List.of("east", "central", "west", "north");

  @ParameterizedTest
  @CsvSource({"3,3,3", "3,1,1", "1,1,3"})
  void appendedSiteVotesAndTakesOverANamespace(
      int siteCount, int nodesPerSite, int addedNodeCount) {
    ScenarioOptions options =
        ScenarioOptions.DEFAULT
            .withSites(SITES.subList(0, siteCount))
            .withNodesPerSite(nodesPerSite);
    ScenarioOptions extended = options.withSites(SITES.subList(0, siteCount + 1));
    Scenario scenario = Scenario.start(options);
    ScenarioClient east = scenario.getSite("east").getClient();
    east.startWorkflow("shipment", new Step.AwaitSignal("arrived"));
    SignalProbe restartProbe = SignalProbe.start(scenario, "east", "shipment");
    for (SimulatedNode node : scenario.getNodes()) {
      node.getMachine().killProcess();
      node.setConfig(extended.createConfig(node.getNodeId()));
      node.start();
      scenario.runFor(Duration.ofSeconds(10));
    }
    restartProbe.stop();
    UpdateNamespaceRequest request =
        UpdateNamespaceRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .addAllSites(extended.sites())
            .build();
    // The only site cannot tell its disks from copies that predate the new site, until that
    // answers.
    boolean awaitsAddedSite = siteCount == 1;
    assertThatThrownBy(() -> east.callOnce(AdminServiceGrpc.getUpdateNamespaceMethod(), request))
        .hasMessageContaining(awaitsAddedSite ? "leader" : "has never started");
    SimulatedSite added = scenario.addSite(extended.withNodesPerSite(addedNodeCount));
    if (awaitsAddedSite) {
      east.awaitActive();
    }
    SignalProbe probe = SignalProbe.start(scenario, "east", "shipment");
    scenario.runFor(Duration.ofSeconds(60));
    east.call(AdminServiceGrpc.getUpdateNamespaceMethod(), request);
    scenario.waitUntil(
        "the end of the site change",
        () -> !east.describeNamespace().getNamespace().hasSiteChange());
    probe.stop();

    assertThat(probe.getErrors()).isEmpty();
    List<NodeId> expectedVoters =
        scenario.getNodes().stream().map(SimulatedNode::getNodeId).toList();
    for (SimulatedNode node : scenario.getNodes()) {
      assertThat(requireNonNull(node.findNode()).getMembership().getTopology().getGlobalVoters())
          .containsExactlyInAnyOrderElementsOf(expectedVoters);
    }
    added.getClient().failOverGracefully();
    added.startWorker();
    added.getClient().signalWorkflow("shipment", "arrived");
    added.getClient().awaitResult("shipment");
    scenario.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void onlySiteServesAfterItsRestartIfTheAddedSiteWasFoundedFirst(int nodeCount) {
    ScenarioOptions extended =
        ScenarioOptions.DEFAULT.withSites(SITES.subList(0, 2)).withNodesPerSite(nodeCount);
    Scenario scenario = startOnlySite(extended);
    SimulatedSite east = scenario.getSite("east");
    // The handshake refuses a site that the configuration lacks.
    NetworkFault refusal = east.isolate();
    SimulatedSite added = scenario.addSite(extended);
    scenario.runFor(Duration.ofMinutes(1));

    east.killNodes();
    refusal.heal();
    east.getNodes().forEach(node -> node.setConfig(extended.createConfig(node.getNodeId())));
    east.startNodes();
    scenario.runFor(Duration.ofSeconds(10));

    var signal = scenario.getRequests().createSignal("shipment", "arrived");
    east.getClient().callOnce(WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(), signal);
    scenario.waitUntil(
        "the added site is ready",
        () -> added.getNodes().stream().allMatch(SimulatedNode::isReady));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void onlySiteThatRestartsAsAWholeWaitsForTheAddedSite(int nodeCount) {
    ScenarioOptions extended =
        ScenarioOptions.DEFAULT.withSites(SITES.subList(0, 2)).withNodesPerSite(nodeCount);
    Scenario scenario = startOnlySite(extended);
    SimulatedSite east = scenario.getSite("east");

    east.killNodes();
    east.getNodes().forEach(node -> node.setConfig(extended.createConfig(node.getNodeId())));
    east.startNodes();
    scenario.runFor(Duration.ofMinutes(2));

    var signal = scenario.getRequests().createSignal("shipment", "arrived");
    assertThatThrownBy(
            () ->
                east.getClient()
                    .callOnce(WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(), signal))
        .isInstanceOfSatisfying(
            ApiException.class, error -> assertThat(error.getCode()).isEqualTo(Code.UNAVAILABLE));
    scenario.addSite(extended);
    east.getClient().awaitActive();
    east.getClient().sendSignal(signal);
    east.startWorker();
    east.getClient().awaitResult("shipment");
  }

  private static Scenario startOnlySite(ScenarioOptions options) {
    Scenario scenario = Scenario.start(options.withSites(SITES.subList(0, 1)));
    scenario.getSite("east").getClient().startWorkflow("shipment", new Step.AwaitSignal("arrived"));
    return scenario;
  }
}
