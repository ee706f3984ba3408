package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.node.NodeRequest;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Replaces east's founders, and starts them again on disk copies or empty disks. */
abstract class FormerNodesFixture {
  static final ScenarioOptions OPTIONS =
      ScenarioOptions.DEFAULT.withPartitionCount(2).withAutomaticFailover(true);
  static final String LOCAL_NAMESPACE = "local";
  static final Duration SETTLING_TIME = Duration.ofSeconds(40);
  private static final Duration DEAD_NODE_TIMEOUT = Duration.ofMinutes(5);

  final Scenario scenario = Scenario.start(OPTIONS);
  final SimulatedSite east = scenario.getSite("east");
  final List<SimulatedNode> founders = east.getNodes();

  SimulatedBackup restoreFounders(Path directory) throws IOException {
    createLocalNamespace();
    var backup = new SimulatedBackup(directory);
    backup.downloadFiles(east.getClient(), SimulatedBackup.openBackup(east.getClient()));
    scenario.expectLossOfConfirmedHistory();
    backup.restoreSite(east, OPTIONS, /* areAllSitesLost= */ false);
    scenario.runFor(SETTLING_TIME);
    return backup;
  }

  List<SimulatedNode> addNodes() {
    List<SimulatedNode> nodes = Stream.generate(east::addNode).limit(4).toList();
    scenario.waitUntil(
        "the added nodes are ready", () -> nodes.stream().allMatch(SimulatedNode::isReady));
    return nodes;
  }

  /** The founders start on {@code images} while {@code currentNodes} are down. */
  void restartBesideFounders(
      List<SimulatedNode> currentNodes, List<VirtualDisk.Image> images, int restartCount) {
    runFoundersAlone(currentNodes, images, restartCount);
    verifyDataAfterStart(currentNodes);
    assertThat(founders.stream().flatMap(node -> node.getMachine().getHaltCauses().stream()))
        .isNotEmpty()
        .allSatisfy(cause -> assertThat(cause).hasMessageContaining("is an old copy"));
  }

  void runFoundersAlone(
      List<SimulatedNode> currentNodes, List<VirtualDisk.Image> images, int restartCount) {
    createClient(currentNodes.getFirst(), LOCAL_NAMESPACE)
        .startWorkflow("shipment", new Step.AwaitSignal("released"));
    east.killNodes();
    east.expectDuplicateNodes(founders);
    startFounders(images);
    scenario.runFor(Duration.ofSeconds(6));
    for (int index = 0; index < restartCount; index++) {
      founders.forEach(founder -> founder.getMachine().killProcess());
      founders.forEach(SimulatedNode::start);
      scenario.runFor(Duration.ofSeconds(6));
    }
    founders.forEach(founder -> founder.getMachine().expectHalts(_ -> true));
  }

  /** The founders' partitions keep their leaders, because they use other connections. */
  void deposeFoundersMetadataLeader() {
    List<NodeId> founderIds = founders.stream().map(SimulatedNode::getNodeId).toList();
    scenario
        .getNetwork()
        .cutRoutes(
            route ->
                route.trafficClass() == TrafficClass.CONTROL
                    && !route.source().equals(route.target())
                    && founderIds.containsAll(List.of(route.source(), route.target())));
    scenario.runFor(Duration.ofSeconds(3));
  }

  void verifyDataAfterStart(List<SimulatedNode> currentNodes) {
    // The founders have used the next terms of the current nodes.
    east.expectSecondFounding();
    currentNodes.forEach(SimulatedNode::start);
    scenario.runFor(SETTLING_TIME);

    createClient(currentNodes.getFirst(), LOCAL_NAMESPACE).signalWorkflow("shipment", "released");
  }

  void createLocalNamespace() {
    east.getClient()
        .call(
            AdminServiceGrpc.getCreateNamespaceMethod(),
            CreateNamespaceRequest.newBuilder()
                .setNamespace(LOCAL_NAMESPACE)
                .setActiveSite("east")
                .addSites("east")
                .build());
  }

  /** Wipes their disks if {@code images} is empty. */
  void startFounders(List<VirtualDisk.Image> images) {
    east.expectSecondFounding();
    for (int index = 0; index < founders.size(); index++) {
      SimulatedNode founder = founders.get(index);
      if (images.isEmpty()) {
        founder.getMachine().getDisk().wipe();
        founder.getMachine().expectHalts(_ -> true);
      } else {
        founder.getMachine().getDisk().restoreImage(images.get(index));
        founder.getMachine().expectHalts(cause -> String.valueOf(cause).contains("is an old copy"));
      }
      founder.start();
    }
  }

  static List<NodeId> listMetadataVoters(SimulatedNode node) {
    return node.findNode().getMembership().getTopology().getMetadataVoters();
  }

  void verifyFoundersAwaitSite() {
    verifyStartsFail();
    assertThat(founders).allMatch(SimulatedNode::awaitsSite);
  }

  /** Sends a start to a founder every 50 ms. */
  private void verifyStartsFail() {
    ApiChannel channel = createClient(founders.getFirst(), LOCAL_NAMESPACE).getChannel();
    var request =
        scenario
            .getContext(LOCAL_NAMESPACE)
            .requests()
            .createStart("probe", scenario.getScripts().registerScript(List.of()));
    List<CompletableFuture<?>> starts = new ArrayList<>();
    for (int index = 0; index < 800; index++) {
      starts.add(
          channel.call(
              WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
              request,
              Duration.ofSeconds(1)));
      scenario.runFor(Duration.ofMillis(50));
    }
    assertThat(starts).noneMatch(start -> start.state() == Future.State.SUCCESS);
  }

  void verifyFoundersServeNothing() {
    verifyFoundersGetNoLease();
    assertThat(founders).allMatch(SimulatedNode::isReady);
  }

  void verifyFoundersGetNoLease() {
    verifyStartsFail();
    assertThat(founders.getFirst().findNode().getReplicaHost().getStatuses())
        .filteredOn(status -> status.leader() != null)
        .extracting(status -> status.group().kind())
        .contains(GroupKind.SITE_METADATA, GroupKind.PARTITION);
    var duplicate = createClient(founders.getFirst(), Scenario.NAMESPACE).describeNamespace();
    assertThat(duplicate.getLease().getRemainingMillis()).isZero();
  }

  void waitUntilFoundersServe() {
    scenario.waitUntil("the first founder is ready", founders.getFirst()::isReady);
    ScenarioClient client = createClient(founders.getFirst(), Scenario.NAMESPACE);
    client.pollUntil(
        "east has its lease",
        client::describeNamespace,
        description -> description.getLease().getRemainingMillis() > 0);
    assertThat(createClient(founders.getFirst(), LOCAL_NAMESPACE).startWorkflow("after-return"))
        .isNotEmpty();
  }

  NetworkFault isolateCurrentNodes() {
    List<NodeId> currentIds =
        east.getNodes().stream()
            .filter(node -> !founders.contains(node))
            .map(SimulatedNode::getNodeId)
            .toList();
    return scenario
        .getNetwork()
        .cutRoutes(
            route -> currentIds.contains(route.source()) != currentIds.contains(route.target()));
  }

  ScenarioClient createClient(SimulatedNode node, String namespace) {
    return new ScenarioClient(
        scenario.getContext(namespace), node.getDirectAddress().openChannel(CallHeaders.JAVA_SDK));
  }

  NetworkFault cutOffFounders() {
    List<NodeId> founderIds = founders.stream().map(SimulatedNode::getNodeId).toList();
    return scenario
        .getNetwork()
        .cutRoutes(
            route ->
                route.source().site().equals(route.target().site())
                    && founderIds.contains(route.source()) != founderIds.contains(route.target()));
  }

  void killNodeUntilReplaced(SimulatedNode node) {
    node.getMachine().killProcess();
    scenario.runFor(DEAD_NODE_TIMEOUT.plus(SETTLING_TIME));
  }

  void removeNode(SimulatedNode node) {
    east.getClient()
        .call(
            NodeServiceGrpc.getRemoveNodeMethod(),
            NodeRequest.newBuilder().setName(node.getNodeId().name()).build());
    scenario.runFor(SETTLING_TIME);
    node.getMachine().killProcess();
  }

  void replaceFounders() {
    for (SimulatedNode founder : founders) {
      SimulatedNode replacement = east.addNode();
      scenario.waitUntil("the replacement is ready", replacement::isReady);
      removeNode(founder);
    }
    // The founders reach the global leader only at another site.
    for (SimulatedNode node : east.getNodes().subList(founders.size(), east.getNodes().size())) {
      node.getMachine().killProcess();
      scenario.runFor(Duration.ofSeconds(3));
      node.start();
      scenario.runFor(Duration.ofSeconds(10));
    }
  }
}
