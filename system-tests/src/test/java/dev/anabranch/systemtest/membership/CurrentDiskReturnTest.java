package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.node.NodeRequest;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** East's current disks return after another incarnation of east has registered. */
final class CurrentDiskReturnTest {
  private static final ScenarioOptions OPTIONS =
      ScenarioOptions.DEFAULT.withPartitionCount(2).withAutomaticFailover(true);
  private static final String LOCAL_NAMESPACE = "local";
  private static final Duration SETTLING_TIME = Duration.ofSeconds(40);

  private final Scenario scenario = Scenario.start(OPTIONS);
  private final SimulatedSite east = scenario.getSite("east");
  private final List<SimulatedNode> founders = east.getNodes();

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3})
  void currentDisksServeAfterAStartOnCopies(int replacedNodeCount) {
    createLocalNamespace();
    List<SimulatedNode> nodes = replaceFounders(replacedNodeCount);
    List<VirtualDisk.Image> oldImages = east.copyDisks();
    createClient(nodes.getFirst(), LOCAL_NAMESPACE)
        .startWorkflow("shipment", new Step.AwaitSignal("released"));
    scenario.runFor(SETTLING_TIME);
    east.killNodes();
    List<VirtualDisk.Image> currentImages = east.copyDisks();
    // The copies lack the workflow, and no other site has the local namespace.
    scenario.expectLossOfConfirmedHistory();
    east.replaceDisks(oldImages);
    nodes.forEach(SimulatedNode::start);
    scenario.runFor(SETTLING_TIME);
    assertThat(getRemainingLeaseMillis(nodes.getFirst())).isPositive();

    east.replaceDisks(currentImages);
    nodes.forEach(SimulatedNode::start);
    scenario.runFor(SETTLING_TIME);

    assertThat(getRemainingLeaseMillis(nodes.getFirst())).isPositive();
    createClient(nodes.getFirst(), LOCAL_NAMESPACE).signalWorkflow("shipment", "released");
  }

  @Test
  void replacedNodesDoNotDisplaceARestoreOnTheFounders(@TempDir Path directory) throws IOException {
    var backup = new SimulatedBackup(directory);
    backup.downloadFiles(east.getClient(), SimulatedBackup.openBackup(east.getClient()));
    List<SimulatedNode> nodes = replaceFounders(founders.size());
    // The invariants compare a site's logs by index, so the two incarnations need distinct ranges.
    for (int index = 0; index < 200; index++) {
      east.getClient().startWorkflow("shipment-" + index);
    }
    east.killNodes();
    scenario.expectLossOfConfirmedHistory();
    east.expectSecondFounding();
    for (SimulatedNode founder : founders) {
      founder.getMachine().getDisk().wipe();
      backup.startNode(founder, OPTIONS, /* areAllSitesLost= */ false);
    }
    east.initSite();
    scenario.runFor(SETTLING_TIME);
    assertThat(getRemainingLeaseMillis(founders.getFirst())).isPositive();

    List<NodeId> founderIds = founders.stream().map(SimulatedNode::getNodeId).toList();
    scenario
        .getNetwork()
        .cutRoutes(
            route ->
                route.source().site().equals(route.target().site())
                    && founderIds.contains(route.source()) != founderIds.contains(route.target()));
    // The founders have used the same log indexes.
    east.expectSecondFounding();
    nodes.forEach(SimulatedNode::start);
    scenario.runFor(SETTLING_TIME);

    for (int step = 0; step < 100; step++) {
      assertThat(getRemainingLeaseMillis(nodes.getFirst())).isZero();
      assertThat(getRemainingLeaseMillis(founders.getFirst())).isPositive();
      scenario.runFor(Duration.ofMillis(200));
    }
  }

  /** Replaces the first {@code nodeCount} founders one at a time, and returns the running nodes. */
  private List<SimulatedNode> replaceFounders(int nodeCount) {
    for (SimulatedNode founder : founders.subList(0, nodeCount)) {
      SimulatedNode replacement = east.addNode();
      scenario.waitUntil("the replacement is ready", replacement::isReady);
      east.getClient()
          .call(
              NodeServiceGrpc.getRemoveNodeMethod(),
              NodeRequest.newBuilder().setName(founder.getNodeId().name()).build());
      scenario.runFor(SETTLING_TIME);
      founder.getMachine().killProcess();
    }
    return east.getNodes().subList(nodeCount, east.getNodes().size());
  }

  private void createLocalNamespace() {
    east.getClient()
        .call(
            AdminServiceGrpc.getCreateNamespaceMethod(),
            CreateNamespaceRequest.newBuilder()
                .setNamespace(LOCAL_NAMESPACE)
                .setActiveSite("east")
                .addSites("east")
                .build());
  }

  private long getRemainingLeaseMillis(SimulatedNode node) {
    return createClient(node, Scenario.NAMESPACE)
        .describeNamespace()
        .getLease()
        .getRemainingMillis();
  }

  private ScenarioClient createClient(SimulatedNode node, String namespace) {
    return new ScenarioClient(
        scenario.getContext(namespace), node.getDirectAddress().openChannel(CallHeaders.JAVA_SDK));
  }
}
