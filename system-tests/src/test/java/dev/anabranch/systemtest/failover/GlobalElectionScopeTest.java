package dev.anabranch.systemtest.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.environment.VirtualEnvironment;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.workflowservice.v1.ListNamespacesRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The voters of the global group are not the sites that exist. */
class GlobalElectionScopeTest {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(30);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void upgradeNeedsNoVoterOfARetiredSite(int nodeCount) {
    ScenarioOptions options = ScenarioOptions.DEFAULT.withNodesPerSite(nodeCount);
    Scenario scenario =
        Scenario.start(options, new VirtualEnvironment(options.seed()), FormatVersions.VERSION_3);
    ScenarioClient east = scenario.getSite("east").getClient();
    east.startWorkflow("shipment", new Step.AwaitSignal("arrived"));
    scenario.runFor(SETTLING_TIME);
    scenario.getSite("west").cutPower();
    scenario.runFor(SETTLING_TIME);
    east.call(
        AdminServiceGrpc.getRetireSiteMethod(),
        RetireSiteRequest.newBuilder().setSite("west").build());

    for (String site : List.of("central", "east")) {
      scenario.getSite(site).upgradeFormat();
      scenario.runFor(SETTLING_TIME);
      east.signalWorkflow("shipment", "upgraded");
    }

    assertThat(east.describeNamespace().getDeploymentFormatVersion())
        .isEqualTo(FormatVersions.CURRENT);
  }

  /** Without exclusion, which takes untrusted disks, a copy needs the option. */
  @ParameterizedTest
  @CsvSource({"false, true", "false, false", "true, true"})
  void namespaceThatARetiredVoterAcknowledgedSurvivesOneDiskCopy(
      boolean trustsDisks, boolean hasRestoredOption) {
    ScenarioOptions options =
        ScenarioOptions.DEFAULT
            .withNodesPerSite(1)
            .withConfigValue("membership.trust-restarted-disks", trustsDisks);
    Scenario scenario = Scenario.start(options);
    SimulatedSite east = scenario.getSite("east");
    SimulatedSite central = scenario.getSite("central");
    SimulatedSite west = scenario.getSite("west");
    scenario.runFor(SETTLING_TIME);
    west.cutPower();
    scenario.runFor(SETTLING_TIME);
    east.getClient()
        .call(
            AdminServiceGrpc.getRetireSiteMethod(),
            RetireSiteRequest.newBuilder().setSite("west").build());
    west.startNodes();
    scenario.runFor(SETTLING_TIME);
    List<VirtualDisk.Image> images = east.copyDisks();
    central.killNodes();
    scenario.runFor(Duration.ofSeconds(5));
    createNamespace(east, "billing");

    west.killNodes();
    east.restoreDisks(images, hasRestoredOption);
    central.startNodes();
    scenario.runFor(SETTLING_TIME);
    west.startNodes();
    scenario.runFor(SETTLING_TIME);

    assertThat(listNamespaces(east)).contains("billing");
  }

  @Test
  void copyFromBeforeTheRebuildOfAnotherSiteDoesNotElectItself() {
    ScenarioOptions options = ScenarioOptions.DEFAULT.withSites(List.of("east", "west"));
    Scenario scenario = Scenario.start(options);
    SimulatedSite east = scenario.getSite("east");
    SimulatedSite west = scenario.getSite("west");
    west.cutPower();
    east.killNodes();
    for (SimulatedNode node : east.getNodes()) {
      node.setConfig(options.createConfig(node.getNodeId(), "west", options.nodesPerSite() + 1));
    }
    List<VirtualDisk.Image> images = east.copyDisks();
    east.startNodes();
    west.rebuildWithNewNodeNames();
    scenario.runFor(Duration.ofMinutes(2));
    createNamespace(east, "billing");

    // Without this voter, west still answers but cannot win an election first.
    west.getNodes().getLast().getMachine().killProcess();
    east.restoreDisks(images, /* hasRestoredOption= */ false);
    scenario.runFor(SETTLING_TIME);

    assertThat(getGlobalStatus(east.getNodes().getFirst()).leader()).isNull();
    west.startNodes();
    scenario.runFor(SETTLING_TIME);
    createNamespace(east, "shipping");
    assertThat(listNamespaces(east)).contains("billing", "shipping");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyFromBeforeOtherSitesJoinedAcceptsNoWrite(boolean hasLearner) {
    ScenarioOptions options =
        ScenarioOptions.DEFAULT.withSites(List.of("east")).withNodesPerSite(1);
    ScenarioOptions extended = options.withSites(List.of("east", "west"));
    Scenario scenario = Scenario.start(options);
    SimulatedSite east = scenario.getSite("east");
    SimulatedNode node = east.getNodes().getFirst();
    east.getClient().startWorkflow("shipment", new Step.AwaitSignal("arrived"));
    List<VirtualDisk.Image> images = east.copyDisks();
    east.killNodes();
    node.setConfig(extended.createConfig(node.getNodeId()));
    node.start();
    SimulatedSite west = scenario.addSite(extended);
    if (hasLearner) {
      waitUntilLearnerJoins(scenario, west);
      images = east.copyDisks();
    }
    scenario.runFor(SETTLING_TIME);
    east.getClient()
        .call(
            AdminServiceGrpc.getUpdateNamespaceMethod(),
            UpdateNamespaceRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .addAllSites(extended.sites())
                .build());
    scenario.runFor(SETTLING_TIME);
    String requestId = east.getClient().signalWorkflow("shipment", "replicated").getRequestId();
    scenario.awaitReplication();

    NetworkFault isolation = east.isolate();
    east.restoreDisks(images, /* hasRestoredOption= */ false);
    scenario.runFor(SETTLING_TIME);

    assertThat(east.getClient().describeNamespace().getWritablePartitionCount()).isZero();
    isolation.heal();
    scenario.runFor(SETTLING_TIME);
    for (SimulatedSite site : List.of(east, west)) {
      assertThat(site.getClient().getHistory("shipment", "").toString()).contains(requestId);
    }
  }

  @Test
  void onlySiteWaitsAfterARestartUntilAnAppendedSiteHasStarted() {
    ScenarioOptions options = ScenarioOptions.DEFAULT.withSites(List.of("east"));
    ScenarioOptions extended = options.withSites(List.of("east", "west"));
    Scenario scenario = Scenario.start(options);
    SimulatedSite east = scenario.getSite("east");
    east.getClient().startWorkflow("shipment", new Step.AwaitSignal("arrived"));

    east.killNodes();
    east.getNodes().forEach(node -> node.setConfig(extended.createConfig(node.getNodeId())));
    east.startNodes();
    scenario.runFor(SETTLING_TIME);

    assertThat(east.getClient().describeNamespace().getWritablePartitionCount()).isZero();
    scenario.addSite(extended);
    east.getClient().awaitActive();
    east.startWorker();
    east.getClient().signalWorkflow("shipment", "arrived");
    east.getClient().awaitResult("shipment");
  }

  @Test
  void onlyVoterResumesAfterARestartWhileAnotherSiteIsALearner() {
    ScenarioOptions options =
        ScenarioOptions.DEFAULT.withSites(List.of("east")).withNodesPerSite(1);
    ScenarioOptions extended = options.withSites(List.of("east", "west"));
    Scenario scenario = Scenario.start(options);
    SimulatedSite east = scenario.getSite("east");
    SimulatedNode node = east.getNodes().getFirst();
    east.killNodes();
    node.setConfig(extended.createConfig(node.getNodeId()));
    node.start();
    waitUntilLearnerJoins(scenario, scenario.addSite(extended));

    east.killNodes();
    east.startNodes();
    scenario.runFor(SETTLING_TIME);

    createNamespace(east, "billing");
    assertThat(getGlobalStatus(node).voters()).hasSize(2);
  }

  private static void waitUntilLearnerJoins(Scenario scenario, SimulatedSite site) {
    SimulatedNode node = site.getNodes().getFirst();
    BooleanSupplier isLearner =
        () -> node.isReady() && getGlobalStatus(node).learners().contains(node.getNodeId());
    scenario.waitUntil("the learner has joined", isLearner);
    scenario.runFor(Duration.ofSeconds(3));
    assertThat(isLearner.getAsBoolean()).isTrue();
  }

  private static ReplicaStatus getGlobalStatus(SimulatedNode node) {
    return node.findNode().getReplicaHost().getStatuses().stream()
        .filter(status -> status.group().equals(GroupId.GLOBAL_METADATA))
        .findFirst()
        .orElseThrow();
  }

  private static void createNamespace(SimulatedSite site, String name) {
    site.getClient()
        .call(
            AdminServiceGrpc.getCreateNamespaceMethod(),
            CreateNamespaceRequest.newBuilder()
                .setNamespace(name)
                .setActiveSite(site.getName())
                .addSites(site.getName())
                .build());
  }

  private static List<String> listNamespaces(SimulatedSite site) {
    return site
        .getClient()
        .call(
            WorkflowServiceGrpc.getListNamespacesMethod(),
            ListNamespacesRequest.getDefaultInstance())
        .getNamespacesList()
        .stream()
        .map(namespace -> namespace.getNamespaceInfo().getName())
        .toList();
  }
}
