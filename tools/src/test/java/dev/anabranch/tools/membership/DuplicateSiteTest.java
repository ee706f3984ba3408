package dev.anabranch.tools.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.node.NodeRequest;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import dev.anabranch.server.frontend.CallHeaders;
import dev.anabranch.tools.simulation.environment.NetworkFault;
import dev.anabranch.tools.simulation.environment.VirtualDisk;
import dev.anabranch.tools.simulation.scenario.Scenario;
import dev.anabranch.tools.simulation.scenario.ScenarioClient;
import dev.anabranch.tools.simulation.scenario.ScenarioOptions;
import dev.anabranch.tools.simulation.scenario.SimulatedNode;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import dev.anabranch.tools.simulation.worker.Step;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Other nodes have replaced east's founders. The founders return, and reach the other sites but not
 * those nodes.
 */
final class DuplicateSiteTest {
  private static final String LOCAL_NAMESPACE = "local";
  private static final Duration SETTLING_TIME = Duration.ofSeconds(40);

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withPartitionCount(2).withAutomaticFailover(true));
  private final SimulatedSite east = scenario.getSite("east");
  private final List<SimulatedNode> founders = east.getNodes();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerNodesServeNothingWhileTheSiteHasItsLease(boolean hasEmptyDisks) {
    east.getClient()
        .call(
            AdminServiceGrpc.getCreateNamespaceMethod(),
            CreateNamespaceRequest.newBuilder()
                .setNamespace(LOCAL_NAMESPACE)
                .setActiveSite("east")
                .addSites("east")
                .build());
    east.getClient().startWorkflow("shipment", new Step.AwaitSignal("released"));
    List<VirtualDisk.Image> images = east.copyDisks();
    replaceFounders();
    SimulatedNode currentNode = east.getNodes().getLast();

    NetworkFault cut = cutOffFounders();
    east.expectSecondFounding();
    for (int index = 0; index < founders.size(); index++) {
      SimulatedNode founder = founders.get(index);
      if (hasEmptyDisks) {
        founder.getMachine().getDisk().wipe();
        founder.getMachine().expectHalts(_ -> true);
      } else {
        founder.getMachine().getDisk().restoreImage(images.get(index));
      }
      founder.start();
    }
    scenario.waitUntil("the founders have formed a site", founders.getFirst()::isReady);

    for (int step = 0; step < 100; step++) {
      for (String namespace : List.of(Scenario.NAMESPACE, LOCAL_NAMESPACE)) {
        var duplicate = createClient(founders.getFirst(), namespace).describeNamespace();
        assertThat(duplicate.getLease().getRemainingMillis()).isZero();
        assertThat(duplicate.getWritablePartitionCount()).isZero();
        var current = createClient(currentNode, namespace).describeNamespace();
        assertThat(current.getWritablePartitionCount()).isEqualTo(current.getPartitionCount());
        assertThat(current.getNamespace().getFailoversList()).isEmpty();
      }
      scenario.runFor(Duration.ofMillis(200));
    }
    assertThat(currentNode.findNode().getMembership().getTopology().getGlobalVoters())
        .hasSize(9)
        .doesNotContain(founders.getFirst().getNodeId());
    cut.heal();
    scenario.runFor(SETTLING_TIME);
    createClient(currentNode, Scenario.NAMESPACE).signalWorkflow("shipment", "released");
    scenario.awaitReplication();
  }

  private ScenarioClient createClient(SimulatedNode node, String namespace) {
    return new ScenarioClient(
        scenario.getContext(namespace), node.getDirectAddress().openChannel(CallHeaders.JAVA_SDK));
  }

  private NetworkFault cutOffFounders() {
    List<NodeId> founderIds = founders.stream().map(SimulatedNode::getNodeId).toList();
    return scenario
        .getNetwork()
        .cutRoutes(
            route ->
                route.source().site().equals(route.target().site())
                    && founderIds.contains(route.source()) != founderIds.contains(route.target()));
  }

  private void replaceFounders() {
    for (SimulatedNode founder : founders) {
      SimulatedNode replacement = east.addNode();
      scenario.waitUntil("the replacement is ready", replacement::isReady);
      east.getClient()
          .call(
              NodeServiceGrpc.getRemoveNodeMethod(),
              NodeRequest.newBuilder().setName(founder.getNodeId().name()).build());
      scenario.runFor(SETTLING_TIME);
      founder.getMachine().killProcess();
    }
    // The founders reach the global leader only at another site.
    for (SimulatedNode node : east.getNodes().subList(founders.size(), 2 * founders.size())) {
      node.getMachine().killProcess();
      scenario.runFor(Duration.ofSeconds(3));
      node.start();
      scenario.runFor(Duration.ofSeconds(10));
    }
  }
}
