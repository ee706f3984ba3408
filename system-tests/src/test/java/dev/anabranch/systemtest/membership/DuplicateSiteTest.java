package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DeclareSitesLostRequest;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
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

/**
 * Other nodes have replaced east's founders. The founders return, and reach the other sites but not
 * those nodes.
 */
final class DuplicateSiteTest extends FormerNodesFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerNodesServeNothingWhileTheSiteHasItsLease(boolean hasEmptyDisks) {
    createLocalNamespace();
    east.getClient().startWorkflow("shipment", new Step.AwaitSignal("released"));
    List<VirtualDisk.Image> images = east.copyDisks();
    replaceFounders();
    SimulatedNode currentNode = east.getNodes().getLast();

    NetworkFault cut = cutOffFounders();
    east.expectDuplicateNodes(founders);
    startFounders(hasEmptyDisks ? List.of() : images);
    east.initSite();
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerNodesServeNothingWhileTheSiteIsIsolated(boolean hasEmptyDisks) {
    createLocalNamespace();
    // The copies list a current node as a member.
    SimulatedNode currentNode = east.addNode();
    scenario.waitUntil("the added node is ready", currentNode::isReady);
    List<VirtualDisk.Image> images = east.copyDisks();
    replaceFounders();
    ScenarioClient currentClient = createClient(currentNode, LOCAL_NAMESPACE);
    currentClient.startWorkflow("shipment", new Step.AwaitSignal("released"));

    NetworkFault cut = isolateCurrentNodes();
    scenario.runFor(Duration.ofSeconds(10));
    east.expectDuplicateNodes(founders);
    startFounders(hasEmptyDisks ? List.of() : images);

    if (hasEmptyDisks) {
      verifyFoundersAwaitSite();
    } else {
      verifyFoundersGetNoLease();
      verifyOnlyNodesOfTheWaitingPartitionAreNotReady(currentNode);
    }
    currentClient.signalWorkflow("shipment", "released");
    cut.heal();
    scenario.runFor(SETTLING_TIME);
    var description = createClient(currentNode, Scenario.NAMESPACE).describeNamespace();
    assertThat(description.getLease().getRemainingMillis()).isPositive();
    assertThat(currentClient.listRuns()).hasSize(1);
  }

  /**
   * A partition of the copies was moving from the first founder to {@code awaitedNode}, and elects
   * no leader without it.
   */
  private void verifyOnlyNodesOfTheWaitingPartitionAreNotReady(SimulatedNode awaitedNode) {
    for (SimulatedNode founder : founders) {
      assertThat(founder.findNode().getReplicaHost().getStatuses())
          .filteredOn(status -> status.group().kind() != GroupKind.GLOBAL_METADATA)
          .filteredOn(ReplicaStatus::recovering)
          .singleElement()
          .extracting(status -> status.electionWait().silentVoters())
          .isEqualTo(List.of(awaitedNode.getNodeId()));
    }
    assertThat(founders).filteredOn(SimulatedNode::isReady).containsExactly(founders.getFirst());
  }

  @Test
  void formerNodesThatKnowNoCurrentNodeServeNothingWhileTheSiteIsIsolated() {
    createLocalNamespace();
    List<VirtualDisk.Image> images = east.copyDisks();
    replaceFounders();
    isolateCurrentNodes();
    scenario.runFor(Duration.ofSeconds(10));

    east.expectDuplicateNodes(founders);
    startFounders(images);

    verifyFoundersServeNothing();
  }

  /** The current nodes seek their metadata leader at the dead members too. */
  @Test
  void currentNodesKeepTheirDataWhenTheyStartBesideFormerNodes() {
    createLocalNamespace();
    List<VirtualDisk.Image> images = east.copyDisks();
    List<SimulatedNode> currentNodes = addNodes();
    founders.forEach(this::killNodeUntilReplaced);

    restartBesideFounders(currentNodes, images, /* restartCount= */ 0);
  }

  /** The current metadata leader announces itself to the founders, which are its silent members. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 400})
  void formerLeaderDoesNotRegisterWithTheNodesOfTheCurrentOne(int delayMillis) {
    createLocalNamespace();
    List<VirtualDisk.Image> images = east.copyDisks();
    List<SimulatedNode> currentNodes = addNodes();
    founders.forEach(this::removeNode);
    east.killNodes();
    east.expectDuplicateNodes(founders);
    startFounders(images);
    scenario.runFor(Duration.ofSeconds(15).plusMillis(delayMillis));
    east.expectSecondFounding();

    currentNodes.forEach(SimulatedNode::start);
    scenario.runFor(SETTLING_TIME);

    var description = createClient(currentNodes.getFirst(), Scenario.NAMESPACE).describeNamespace();
    assertThat(description.getLease().getRemainingMillis()).isPositive();
  }

  /** Each restart raises the terms of the founders' groups, of which current nodes are members. */
  @Test
  void currentNodesKeepTheirDataBesideCopiesThatListThem() {
    createLocalNamespace();
    List<SimulatedNode> currentNodes = addNodes();
    List<VirtualDisk.Image> images = east.copyDisks();
    founders.forEach(this::removeNode);

    restartBesideFounders(currentNodes, images, /* restartCount= */ 10);
  }

  @Test
  void currentNodesKeepTheirDataWhenRemovedNodesOnCopiesFindTheirLeader() {
    createLocalNamespace();
    List<SimulatedNode> currentNodes = addNodes();
    List<VirtualDisk.Image> images = east.copyDisks();
    founders.forEach(this::removeNode);
    runFoundersAlone(currentNodes, images, /* restartCount= */ 10);
    deposeFoundersMetadataLeader();

    verifyDataAfterStart(currentNodes);
  }

  @Test
  void currentNodesKeepTheirDataWhenDeadNodesOnCopiesFindTheirLeader() {
    createLocalNamespace();
    List<SimulatedNode> currentNodes = addNodes();
    List<VirtualDisk.Image> images = east.copyDisks();
    founders.forEach(this::killNodeUntilReplaced);
    runFoundersAlone(currentNodes, images, /* restartCount= */ 10);
    deposeFoundersMetadataLeader();

    verifyDataAfterStart(currentNodes);
  }

  /** No voter then remembers a renewal count that would show the disks to be copies. */
  @Test
  void formerNodesOnCopiesServeNothingAfterTheOtherSitesHaveRestarted() {
    createLocalNamespace();
    List<VirtualDisk.Image> images = east.copyDisks();
    replaceFounders();
    isolateCurrentNodes();
    scenario.runFor(Duration.ofSeconds(10));
    List<SimulatedSite> otherSites = scenario.getSites().subList(1, 3);
    otherSites.forEach(SimulatedSite::killNodes);
    otherSites.forEach(SimulatedSite::startNodes);
    scenario.runFor(SETTLING_TIME);

    east.expectDuplicateNodes(founders);
    startFounders(images);

    verifyFoundersServeNothing();
  }

  @Test
  void formerNodesOnCopiesServeNothingWithTheBackupOfAnEarlierRestore(@TempDir Path directory)
      throws IOException {
    SimulatedBackup backup = restoreFounders(directory);
    List<VirtualDisk.Image> images = east.copyDisks();
    replaceFounders();
    east.killNodes();
    scenario.runFor(Duration.ofSeconds(10));

    east.expectSecondFounding();
    for (int index = 0; index < founders.size(); index++) {
      founders.get(index).getMachine().getDisk().restoreImage(images.get(index));
      backup.startNode(founders.get(index), OPTIONS, /* areAllSitesLost= */ false);
    }

    verifyFoundersServeNothing();
  }

  @Test
  void backupRestoresALostSiteOnFormerNodes(@TempDir Path directory) throws IOException {
    SimulatedBackup backup = restoreFounders(directory);
    replaceFounders();
    east.killNodes();

    east.expectSecondFounding();
    for (SimulatedNode founder : founders) {
      founder.getMachine().getDisk().wipe();
      backup.startNode(founder, OPTIONS, /* areAllSitesLost= */ false);
    }
    east.initSite();

    waitUntilFoundersServe();
  }

  @Test
  void restoreOnFormerNodesContinuesAfterARestartWithoutTheOption(@TempDir Path directory)
      throws IOException {
    SimulatedBackup backup = restoreFounders(directory);
    replaceFounders();
    east.killNodes();
    NetworkFault isolation = east.isolate();
    east.expectSecondFounding();
    for (SimulatedNode founder : founders) {
      founder.getMachine().getDisk().wipe();
      backup.startNode(founder, OPTIONS, /* areAllSitesLost= */ false);
    }
    east.initSite();
    scenario.runFor(SETTLING_TIME);

    east.killNodes();
    founders.forEach(SimulatedNode::start);
    isolation.heal();

    waitUntilFoundersServe();
  }

  @Test
  void formerNodesReplaceALostSiteAfterSiteInit() {
    createLocalNamespace();
    replaceFounders();
    east.killNodes();
    scenario.runFor(SETTLING_TIME);
    startFounders(List.of());
    verifyFoundersAwaitSite();

    scenario.expectLossOfConfirmedHistory();
    east.initSite();

    waitUntilFoundersServe();
  }

  @Test
  void isolatedSiteKeepsItsMetadataVotersUntilTheGlobalGroupRecordsTheChange() {
    List<NodeId> expectedVoters = listMetadataVoters(founders.getLast());
    NetworkFault isolation = east.isolate();
    SimulatedNode replacement = east.addNode();
    scenario.waitUntil("the replacement is ready", replacement::isReady);

    removeNode(founders.getFirst());

    assertThat(listMetadataVoters(founders.getLast())).isEqualTo(expectedVoters);
    isolation.heal();
    scenario.runFor(SETTLING_TIME);
    assertThat(listMetadataVoters(founders.getLast())).hasSize(3).contains(replacement.getNodeId());
  }

  @Test
  void siteThatHasDeclaredTheOthersLostReplacesAMetadataVoter() {
    scenario.getSites().subList(1, 3).forEach(SimulatedSite::killNodes);
    scenario.runFor(Duration.ofSeconds(10));
    east.getClient()
        .call(
            AdminServiceGrpc.getDeclareSitesLostMethod(),
            DeclareSitesLostRequest.newBuilder()
                .addLostSites("central")
                .addLostSites("west")
                .setConfirmed(true)
                .build());
    SimulatedNode replacement = east.addNode();
    scenario.waitUntil("the replacement is ready", replacement::isReady);

    removeNode(founders.getFirst());

    assertThat(listMetadataVoters(founders.getLast())).hasSize(3).contains(replacement.getNodeId());
  }

  /** The last founder is still a member, so its ID is valid. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void currentNodesKeepTheirDataBesideCopiesThatIncludeACurrentVoter(boolean areListed) {
    createLocalNamespace();
    List<VirtualDisk.Image> earlierImages = east.copyDisks();
    List<SimulatedNode> currentNodes = addNodes();
    List<VirtualDisk.Image> images = areListed ? east.copyDisks() : earlierImages;
    founders.subList(0, 2).forEach(this::removeNode);
    runFoundersAlone(currentNodes, images, /* restartCount= */ 10);

    east.expectSecondFounding();
    currentNodes.forEach(SimulatedNode::start);
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(founders).noneMatch(founder -> founder.getMachine().isRunning());
    east.expectDuplicateNodes(List.of());
    founders.forEach(SimulatedNode::start);
    verifyDataAfterStart(currentNodes);
    assertThat(founders).allMatch(SimulatedNode::isReady);
  }

  @Test
  void formerNodesOnCopiesReplaceALostSiteOnceItIsRetired() {
    createLocalNamespace();
    List<VirtualDisk.Image> images = east.copyDisks();
    replaceFounders();
    east.killNodes();
    scenario.runFor(SETTLING_TIME);
    startFounders(images);
    verifyFoundersServeNothing();

    scenario.expectLossOfConfirmedHistory();
    scenario
        .getSite("west")
        .getClient()
        .call(
            AdminServiceGrpc.getRetireSiteMethod(),
            RetireSiteRequest.newBuilder().setSite("east").build());

    waitUntilFoundersServe();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerNodesResumeUnattendedTogetherWithTheCurrentOnes(boolean hasEmptyDisks) {
    createLocalNamespace();
    List<VirtualDisk.Image> images = east.copyDisks();
    replaceFounders();
    east.killNodes();
    east.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    // No other site has the local namespace.
    scenario.expectLossOfConfirmedHistory();

    startFounders(hasEmptyDisks ? List.of() : images);
    east.startNodes();

    waitUntilFoundersServe();
  }
}
