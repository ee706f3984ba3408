package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition loses all its replicas, while other nodes of its site keep running. */
final class LostPartitionTest {
  private static final ScenarioOptions UNREPLICATED =
      ScenarioOptions.DEFAULT.withPartitionCount(3).withConfigValue("replicas", 1);
  private static final ScenarioOptions SIX_NODES =
      ScenarioOptions.DEFAULT
          .withSites(List.of("east", "west"))
          .withNodesPerSite(6)
          .withPartitionCount(4);
  private static final List<String> SITE_NAMES = List.of("east", "west", "central");
  private static final Duration WAIT_TIME = Duration.ofSeconds(40);
  private static final List<String> WORKFLOW_IDS =
      IntStream.range(0, 20).mapToObj(index -> "shipment-" + index).toList();

  private Scenario scenario;
  private SimulatedSite site;

  @ParameterizedTest
  @CsvSource({"east, 1", "west, 1", "east, 3", "west, 3"})
  void fetchesItsWorkflowsFromAnotherSiteOnceTheLossIsAccepted(String siteName, int replicaCount) {
    startScenario(replicaCount == 1 ? UNREPLICATED : SIX_NODES, siteName);
    List<SimulatedNode> lostNodes = listNodes(this::isOnFewestMetadataVoters);

    wipeNodes(lostNodes);
    site.startNodes();
    scenario.runFor(WAIT_TIME);
    assertThat(site.getClient().describeNamespace().getUnavailablePartitionsList()).isNotEmpty();
    lostNodes.forEach(node -> node.getMachine().killProcess());
    lostNodes.forEach(SimulatedNode::startAcceptingDataLoss);
    scenario.runFor(WAIT_TIME);

    finishWorkflows();
  }

  @Test
  void waitsForASilentNodeThatCanHaveAReplica() {
    startScenario(UNREPLICATED, "west");
    SimulatedNode silentNode = site.getNodes().getLast();
    silentNode.getMachine().killProcess();
    site.getNodes().getFirst().getMachine().killProcess();
    site.getNodes().getFirst().startAcceptingDataLoss();
    silentNode.start();
    scenario.runFor(Duration.ofSeconds(10));

    silentNode.getMachine().killProcess();
    scenario.runFor(WAIT_TIME);

    assertThat(site.getClient().describeNamespace().getUnavailablePartitionsList()).hasSize(1);
    silentNode.start();
    scenario.runFor(WAIT_TIME);
    finishWorkflows();
  }

  @Test
  void acceptedLossDoesNotCoverALaterIncident() {
    startScenario(UNREPLICATED, "west");
    SimulatedNode acceptingNode = site.getNodes().get(1);
    wipeNodes(List.of(acceptingNode));
    acceptingNode.startAcceptingDataLoss();
    scenario.runFor(WAIT_TIME);
    assertThat(site.getClient().describeNamespace().getUnavailablePartitionsList()).isEmpty();
    SimulatedNode laterNode = site.getNodes().getLast();

    wipeNodes(List.of(laterNode));
    laterNode.start();
    scenario.runFor(WAIT_TIME);

    assertThat(site.getClient().describeNamespace().getUnavailablePartitionsList()).hasSize(1);
  }

  @Test
  void diskThatIsFoundLaterCopiesTheNewPartition() {
    startScenario(SIX_NODES, "east");
    List<SimulatedNode> lostNodes = listNodes(this::isOnFewestMetadataVoters);
    SimulatedNode node = lostNodes.getLast();
    VirtualDisk.Image image = node.getMachine().getDisk().copyImage();
    wipeNodes(lostNodes);
    lostNodes.forEach(SimulatedNode::startAcceptingDataLoss);
    scenario.runFor(WAIT_TIME);

    node.getMachine().killProcess();
    node.getMachine().getDisk().restoreImage(image);
    node.start();

    scenario.waitUntil("the node has caught up", node::isReady);
    finishWorkflows();
  }

  @ParameterizedTest
  @CsvSource({"west, 2", "east, 2", "west, 3", "east, 3"})
  void createsSiteMetadataAgain(String siteName, int siteCount) {
    startScenario(SIX_NODES.withSites(SITE_NAMES.subList(0, siteCount)), siteName);
    List<SimulatedNode> lostNodes = listNodes(GroupId.SITE_METADATA::equals);

    wipeNodes(lostNodes);
    lostNodes.forEach(SimulatedNode::startAcceptingDataLoss);
    scenario.runFor(WAIT_TIME);

    assertThat(lostNodes).allMatch(SimulatedNode::isReady);
    finishWorkflows();
  }

  /** The last voter's requests for votes create empty replicas at the others. */
  @ParameterizedTest
  @CsvSource({"true, 0", "true, 2", "false, 0"})
  void createsGroupAgainWhoseVotersLostTheirDisksInTurn(boolean isMetadata, int lastIndex) {
    startScenario(SIX_NODES.withSites(SITE_NAMES), "west");
    GroupId group =
        isMetadata
            ? GroupId.SITE_METADATA
            : IntStream.range(0, 4)
                .mapToObj(GroupId::forPartition)
                .filter(this::isOnFewestMetadataVoters)
                .findFirst()
                .orElseThrow();
    List<SimulatedNode> lostNodes = listNodes(group::equals);
    SimulatedNode lastNode = lostNodes.get(lastIndex);
    wipeNodes(lostNodes.stream().filter(node -> !node.equals(lastNode)).toList());
    // A leader would send them its log until it steps down.
    scenario.runFor(Duration.ofSeconds(5));
    site.startNodes();
    scenario.runFor(WAIT_TIME);

    wipeNodes(List.of(lastNode));
    lastNode.startAcceptingDataLoss();
    scenario.runFor(WAIT_TIME);

    assertThat(lostNodes)
        .allSatisfy(
            node ->
                assertThat(node.findNode().getReplicaHost().getStatuses())
                    .anyMatch(status -> status.group().equals(group) && !status.recovering()));
  }

  @Test
  void createsSiteMetadataAgainOnlyWithAllMembersAndAnAcceptedLoss() {
    startScenario(SIX_NODES.withSites(SITE_NAMES), "west");
    List<SimulatedNode> lostNodes = listNodes(GroupId.SITE_METADATA::equals);
    wipeNodes(lostNodes);
    site.startNodes();
    scenario.runFor(WAIT_TIME);
    assertThat(listNodes(GroupId.SITE_METADATA::equals)).isEmpty();

    lostNodes.getFirst().getMachine().pauseProcess();
    lostNodes.getLast().getMachine().killProcess();
    lostNodes.getLast().startAcceptingDataLoss();
    scenario.runFor(WAIT_TIME);
    assertThat(listNodes(GroupId.SITE_METADATA::equals)).isEmpty();

    lostNodes.getFirst().getMachine().resumeProcess();
    scenario.runFor(WAIT_TIME);
    finishWorkflows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void createsMetadataOfTheOnlySiteAgain(boolean hasPowerCut) {
    startScenario(SIX_NODES.withSites(List.of("east")), "east");
    List<SimulatedNode> lostNodes = listNodes(GroupId.SITE_METADATA::equals);
    String namespaceId = site.getClient().describeNamespace().getNamespace().getId();
    if (hasPowerCut) {
      site.cutPower();
    }

    wipeNodes(lostNodes);
    scenario.expectLossOfGlobalLog();
    lostNodes.forEach(SimulatedNode::startAcceptingDataLoss);
    site.startNodes();
    scenario.runFor(WAIT_TIME);

    assertThat(lostNodes).allMatch(SimulatedNode::isReady);
    assertThat(site.getClient().describeNamespace().getNamespace().getId()).isEqualTo(namespaceId);
    finishWorkflows();
  }

  /** The wiped node's configuration lists east-4, which has an old copy, and not east-5. */
  @ParameterizedTest
  @ValueSource(ints = {1, 500, 1000, 2000, 3000, 4000})
  void createsMetadataOfTheOnlySiteFromTheCopyOfAnAddedNode(int syncMillis) {
    ScenarioOptions options = SIX_NODES.withSites(List.of("east")).withNodesPerSite(4);
    startScenario(options, "east");
    List<SimulatedNode> lostNodes = listNodes(GroupId.SITE_METADATA::equals);
    List<SimulatedNode> outdatedNodes =
        site.getNodes().stream().filter(node -> !lostNodes.contains(node)).toList();
    scenario.waitUntil("the added node", site.addNode()::isReady);
    outdatedNodes.forEach(node -> node.getMachine().killProcess());
    scenario.createNamespace("later", "east", options.settings());
    scenario.runFor(Duration.ofSeconds(5));
    wipeNodes(lostNodes);
    scenario.expectLossOfGlobalLog();

    site.expectSecondFounding();
    SimulatedNode creator = lostNodes.getFirst();
    site.startNodes();
    creator.getMachine().killProcess();
    creator.getMachine().getDisk().setSyncLatency(Duration.ofMillis(syncMillis));
    creator.startAcceptingDataLoss();
    scenario.runFor(WAIT_TIME.multipliedBy(3));
    scenario.healFaults();
    scenario.runFor(WAIT_TIME);

    assertThat(scenario.createClient("east", "later").describeNamespace().hasNamespace()).isTrue();
  }

  @Test
  void createsNoMetadataOfTheOnlySiteWithoutACopyOfTheNamespaces() {
    startScenario(SIX_NODES.withSites(List.of("east")), "east");
    List<SimulatedNode> lostNodes = listNodes(GroupId.SITE_METADATA::equals);
    site.killNodes();
    site.getNodes().forEach(node -> node.getMachine().getDisk().deleteFile("namespaces"));

    wipeNodes(lostNodes);
    lostNodes.forEach(SimulatedNode::startAcceptingDataLoss);
    site.startNodes();
    scenario.runFor(WAIT_TIME);

    assertThat(listNodes(GroupId.GLOBAL_METADATA::equals)).isEmpty();
  }

  private void startScenario(ScenarioOptions options, String siteName) {
    scenario = Scenario.start(options);
    site = scenario.getSite(siteName);
    scenario.getSites().forEach(SimulatedSite::startWorker);
    for (String workflowId : WORKFLOW_IDS) {
      scenario
          .getSite("east")
          .getClient()
          .startWorkflow(workflowId, Step.runActivity(), new Step.AwaitSignal("arrived"));
    }
    // The origin logs are trimmed, so the new partition needs a snapshot.
    scenario.runFor(WAIT_TIME);
  }

  private void wipeNodes(List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      node.getMachine().killProcess();
      node.getMachine().getDisk().wipe();
    }
  }

  private void finishWorkflows() {
    assertThat(site.getClient().listRuns()).hasSameSizeAs(WORKFLOW_IDS);
    String activeSite = site.getClient().describeNamespace().getNamespace().getActiveSite();
    var client = scenario.getSite(activeSite).getClient();
    WORKFLOW_IDS.forEach(workflowId -> client.signalWorkflow(workflowId, "arrived"));
    WORKFLOW_IDS.forEach(client::awaitResult);
    scenario.finish();
  }

  /** Returns whether {@code group} is the first partition with the fewest nodes of the metadata. */
  private boolean isOnFewestMetadataVoters(GroupId group) {
    List<SimulatedNode> metadataVoters = listNodes(GroupId.SITE_METADATA::equals);
    return site.getNodes().stream()
        .flatMap(node -> listGroups(node).stream())
        .filter(other -> other.kind() == GroupKind.PARTITION)
        .min(
            Comparator.comparingLong(
                other ->
                    listNodes(other::equals).stream().filter(metadataVoters::contains).count()))
        .orElseThrow()
        .equals(group);
  }

  /** Returns the nodes with a replica of a group that passes {@code condition}. */
  private List<SimulatedNode> listNodes(Predicate<GroupId> condition) {
    return site.getNodes().stream()
        .filter(node -> listGroups(node).stream().anyMatch(condition))
        .toList();
  }

  private static List<GroupId> listGroups(SimulatedNode node) {
    return node.findNode().getReplicaHost().getStatuses().stream()
        .map(ReplicaStatus::group)
        .toList();
  }
}
