package dev.anabranch.systemtest.sites;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.Membership;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SiteDetachment;
import dev.anabranch.protocol.replication.VersionFence;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.failover.SiteRestartCasesTest;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes start on copies of their disks without {@code --restored}, and no voter can detect it. Each
 * site has five nodes, of which three store the partition.
 */
class OldCopyCasesTest extends ThreeSiteFixture {
  private static final Duration COPY_AGE = Duration.ofSeconds(1);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(20);
  private static final int MAX_ELECTION_COUNT = 20;

  private final List<NetworkFault> leaseCuts = new ArrayList<>();

  OldCopyCasesTest() {
    super(OPTIONS.withNodesPerSite(5));
    startReplicated(AWAIT_RELEASE);
    scenario.runFor(SETTLING_TIME);
  }

  @Test
  void activeSiteOnRecentCopiesIssuesNoTransitionIdTwice() {
    Map<SimulatedNode, VirtualDisk.Image> images = copyDisks(east.getNodes());
    String shipped = sendShippedSignal();

    restartOnCopies(images);
    String later = sendSignal(east, "later");

    finishScenario();
    assertThat(getSignals(east)).containsExactly(shipped, later);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void partitionOnCopiesIssuesNoTransitionIdTwiceWhileOtherNodesRun(int replacedCount) {
    List<SimulatedNode> replicas = listReplicas(east);
    if (replacedCount < replicas.size()) {
      scenario.getNetwork().cutRoutes(Route.matchNode(replicas.getLast().getNodeId()));
      scenario.runFor(SETTLING_TIME);
    }
    Map<SimulatedNode, VirtualDisk.Image> images = copyDisks(replicas.subList(0, replacedCount));
    String shipped = sendShippedSignal();

    restartOnCopies(images);
    scenario.getNetwork().healAll();
    String later = sendSignal(east, "later");

    finishScenario();
    assertThat(getSignals(east)).containsExactly(shipped, later);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void standbyOnCopiesServesNoShorterHistory(boolean isWholeSite) {
    Map<SimulatedNode, VirtualDisk.Image> images =
        copyDisks(isWholeSite ? west.getNodes() : listReplicas(west));
    String shipped = sendShippedSignal();
    assertThat(getSignals(west)).containsExactly(shipped);
    holdReplication(east, west);
    holdReplication(central, west);

    restartOnCopies(images);
    scenario.runFor(SETTLING_TIME);

    SiteRestartCasesTest.assertReadsAreRefused(west.getClient());
    finishScenario();
    assertThat(getSignals(west)).containsExactly(shipped);
  }

  /** By default the failover needs global voters of east, so only its partitions stop. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyOnRecentCopiesIsNotTheSecondSiteOfAFailover(boolean trustsDisks) {
    holdReplication(east, central);
    Map<SimulatedNode, VirtualDisk.Image> images = copyDisks(west.getNodes());
    String confirmed = sendShippedSignal();
    if (trustsDisks) {
      scenario.getNodes().forEach(SimulatedNode::trustRestartedDisks);
      east.isolate();
      east.cutPower();
    } else {
      cutRoutesWithin(east);
    }
    restartOnCopies(images);
    scenario.runFor(SETTLING_TIME);

    requestForcedFailover(central);

    assertThat(central.getClient().describeNamespace().getNamespace().getActiveSite())
        .isEqualTo("central");
    assertThat(countWritablePartitions(central)).isZero();
    finishScenario();
    assertThat(getSignals(central)).containsExactly(confirmed);
  }

  @Test
  void powerCutOfTheActiveSiteRollsNothingBack() {
    east.holdReplication();
    String unshipped = sendSignal(east, "unshipped");

    east.cutPower();
    east.startNodes();
    String later = sendSignal(east, "later");

    finishScenario();
    for (SimulatedSite site : scenario.getSites()) {
      assertThat(getSignals(site)).containsExactly(unshipped, later);
      assertThat(listRollbacks(site)).isEmpty();
    }
  }

  @Test
  void activeSiteOnCopiesResumesWithoutADetachedSite() {
    west.cutPower();
    awaitDetachment(east);
    Map<SimulatedNode, VirtualDisk.Image> images = copyDisks(east.getNodes());
    String shipped = sendShippedSignal();

    restartOnCopies(images);
    east.getClient().awaitActive();
    String later = sendSignal(east, "later");

    finishScenario();
    assertThat(getSignals(west)).containsExactly(shipped, later);
  }

  @Test
  void detachedSiteReceivesNoEntriesUntilItHasALease() {
    NetworkFault leaseCut = cutLeaseTraffic("west");
    awaitDetachment(east);

    String signal = sendSignal(east, "withheld");
    scenario.runFor(SETTLING_TIME);

    assertThat(getSignals(west)).isEmpty();
    leaseCut.heal();
    scenario.awaitReplication();
    assertThat(getSignals(west)).containsExactly(signal);
  }

  @Test
  void detachmentWaitsForWhatOnlyTheDetachedSiteConfirmed() {
    NetworkFault hold = holdReplication(east, central);
    sendShippedSignal();
    west.cutPower();
    scenario.runFor(SETTLING_TIME);

    assertThat(east.getClient().describeNamespace().getNamespace().getDetachment())
        .isEqualTo(SiteDetachment.newBuilder().setSite("west").build());
    hold.heal();
    awaitDetachment(east);
  }

  @Test
  void restartedActiveSiteWaitsForASiteThatFailedWithItUntilThatIsRetired() {
    scenario.getNodes().forEach(SimulatedNode::trustRestartedDisks);
    west.cutPower();
    east.cutPower();
    east.startNodes();
    scenario.runFor(Duration.ofSeconds(90));
    assertThat(countWritablePartitions(east)).isZero();

    east.getClient()
        .call(
            AdminServiceGrpc.getRetireSiteMethod(),
            RetireSiteRequest.newBuilder().setSite("west").build());

    String later = sendSignal(east, "later");
    scenario.checkConvergence(List.of("east", "central"));
    assertThat(getSignals(central)).containsExactly(later);
  }

  @Test
  void restartedActiveSiteWaitsForASiteThatFailedWithItUntilThatStartsWithEmptyDisks() {
    String earlier = sendShippedSignal();
    west.cutPower();
    east.cutPower();
    east.startNodes();
    scenario.runFor(Duration.ofSeconds(90));
    assertThat(countWritablePartitions(east)).isZero();
    assertThat(countWritablePartitions(central)).isZero();

    west.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    west.startNodes();

    String later = sendSignal(east, "later");
    finishScenario();
    assertThat(getSignals(west)).containsExactly(earlier, later);
  }

  @Test
  void copiesFromBeforeADetachmentWaitForTheDetachedSite() {
    List<SimulatedNode> replicas = new ArrayList<>(listReplicas(east));
    replicas.addAll(listReplicas(central));
    Map<SimulatedNode, VirtualDisk.Image> images = copyImages(replicas);
    String shipped = sendShippedSignal();
    // The global voters of west keep running.
    cutRoutesWithin(west);
    awaitDetachment(east);

    restartOnCopies(images);
    scenario.runFor(SETTLING_TIME.multipliedBy(3));

    NamespaceRecord namespace = east.getClient().describeNamespace().getNamespace();
    assertThat(namespace.getFailoversList()).isNotEmpty();
    assertThat(countWritablePartitions(scenario.getSite(namespace.getActiveSite()))).isZero();
    finishScenario();
    assertThat(getSignals(east)).containsExactly(shipped);
  }

  @Test
  void reattachedSiteFencesTheVersionsThatWereReplacedWithoutIt() throws IOException {
    NetworkFault leaseCut = cutLeaseTraffic("west");
    awaitDetachment(east);
    east.cutPower();
    east.startNodes();
    sendSignal(east, "later");
    scenario.runFor(SETTLING_TIME);

    leaseCut.heal();
    scenario.awaitReplication();
    scenario.runFor(COPY_AGE);

    ByteString row =
        readRows(listReplicas(west).getFirst(), PartitionTable.VERSION_FENCE).getFirst();
    assertThat(VersionFence.parseFrom(row).getFailoverVersion())
        .isEqualTo(east.getClient().describeNamespace().getNamespace().getFailoverVersion());
  }

  @Test
  void bothRemainingSitesResumeAfterAPowerCutWithoutADetachedSite() {
    west.cutPower();
    awaitDetachment(east);
    String earlier = sendSignal(east, "earlier");

    east.cutPower();
    central.cutPower();
    east.startNodes();
    central.startNodes();

    String later = sendSignal(east, "later");
    scenario.checkConvergence(List.of("east", "central"));
    assertThat(getSignals(central)).containsExactly(earlier, later);
    finishScenario();
  }

  @Test
  void failoverTargetWithAStaleDirectoryKeepsWhatAReattachedSiteConfirmed() {
    NodeId leader = separateLeaders(central);
    NetworkFault leaseCut = cutLeaseTraffic("west");
    awaitDetachment(east);
    holdReplication(east, central);
    holdReplication(west, central);
    Map<SimulatedNode, VirtualDisk.Image> images = copyImages(listReplicas(east));
    String confirmed = sendSignal(east, "confirmed");
    StoredTransition transition = scenario.getLedger().getTree(WORKFLOW_ID).getWinningTip();
    Predicate<Route> controlRoutes =
        Route.matchNode(leader).and(Route.matchClass(TrafficClass.CONTROL));
    NetworkFault fenceCut =
        scenario.getNetwork().cutRoutes(controlRoutes.and(Route::isBetweenSites));
    scenario.getNodes().stream()
        .filter(node -> !images.containsKey(node) && !central.getNodes().contains(node))
        .map(node -> controlRoutes.and(Route.matchNode(node.getNodeId())))
        .forEach(scenario.getNetwork()::cutRoutes);
    requestForcedFailover(central);

    leaseCut.heal();
    scenario.waitUntil(
        "the lease of west",
        () -> west.getClient().describeNamespace().getLease().getRemainingMillis() > 0);
    scenario.getNetwork().cutRoutes(controlRoutes.and(route -> !route.isBetweenSites()));
    scenario.waitUntil("the signal at west", () -> transition.isStoredAt("west"));
    restartOnCopies(images);
    fenceCut.heal();
    scenario.runFor(SETTLING_TIME);

    scenario.healFaults();
    String later = sendSignal(central, "later");
    finishScenario();
    assertThat(getSignals(central)).containsExactly(confirmed, later);
  }

  @ParameterizedTest
  @ValueSource(strings = {"central", "west"})
  void siteOnCopiesStillShowsAStrandedTail(String siteName) {
    SimulatedSite site = scenario.getSite(siteName);
    NetworkFault isolation = east.isolate();
    String stranded = sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    scenario.runFor(SETTLING_TIME);
    Map<SimulatedNode, VirtualDisk.Image> images = copyImages(listReplicas(site));
    SimulatedSite otherSite = site.equals(west) ? central : west;
    NetworkFault hold = holdReplication(site, otherSite);
    holdReplication(east, otherSite);
    isolation.heal();
    site.getClient()
        .pollUntil("the stranded tail", () -> getSignals(site), List.of(stranded)::equals);
    east.holdReplication();

    restartOnCopies(images);
    hold.heal();

    assertThat(getSignals(site)).containsExactly(stranded);
    finishScenario();
  }

  private void requestForcedFailover(SimulatedSite target) {
    target
        .getClient()
        .getChannel()
        .sendCall(
            AdminServiceGrpc.getFailoverNamespaceMethod(),
            scenario.getRequests().createFailover(target.getName(), true),
            SETTLING_TIME);
    scenario.runFor(SETTLING_TIME);
  }

  /** Returns the partition's leader, once another node leads the site's metadata group. */
  private NodeId separateLeaders(SimulatedSite site) {
    for (int electionCount = 0; electionCount < MAX_ELECTION_COUNT; electionCount++) {
      Membership membership = requireNonNull(site.getNodes().getFirst().findNode()).getMembership();
      NodeId leader =
          requireNonNull(
              membership.getRouter().findLeader(site.getName(), GroupId.forPartition(0)));
      if (!leader.equals(
          membership.getRouter().findLeader(site.getName(), GroupId.SITE_METADATA))) {
        return leader;
      }
      NetworkFault cut = scenario.getNetwork().cutRoutes(Route.matchNode(leader));
      scenario.runFor(Duration.ofSeconds(4));
      cut.heal();
      scenario.runFor(Duration.ofSeconds(4));
    }
    throw scenario.createFailure("one node always led both groups at " + site.getName());
  }

  private void cutRoutesWithin(SimulatedSite site) {
    scenario
        .getNetwork()
        .cutRoutes(
            route -> !route.isBetweenSites() && route.source().site().equals(site.getName()));
  }

  private NetworkFault cutLeaseTraffic(String site) {
    return scenario
        .getNetwork()
        .cutRoutes(Route.matchSite(site).and(Route.matchClass(TrafficClass.CONTROL)));
  }

  private String sendShippedSignal() {
    String signal = sendSignal(east, "shipped");
    scenario.runFor(COPY_AGE);
    return signal;
  }

  private static int countWritablePartitions(SimulatedSite site) {
    return site.getClient().describeNamespace().getWritablePartitionCount();
  }

  private static List<SimulatedNode> listReplicas(SimulatedSite site) {
    List<SimulatedNode> replicas =
        site.getNodes().stream()
            .filter(node -> !readRows(node, PartitionTable.REPLICATION_DESCRIPTOR).isEmpty())
            .toList();
    assertThat(replicas).hasSize(3);
    return replicas;
  }

  /** The other sites see no lease renewal from now until {@link #restartOnCopies}. */
  private Map<SimulatedNode, VirtualDisk.Image> copyDisks(List<SimulatedNode> nodes) {
    leaseCuts.add(cutLeaseTraffic(nodes.getFirst().getNodeId().site()));
    return copyImages(nodes);
  }

  private static Map<SimulatedNode, VirtualDisk.Image> copyImages(List<SimulatedNode> nodes) {
    return Maps.toMap(nodes, node -> node.getMachine().getDisk().copyImage());
  }

  private void restartOnCopies(Map<SimulatedNode, VirtualDisk.Image> images) {
    images.keySet().forEach(node -> node.getMachine().cutPower());
    images.forEach((node, image) -> node.getMachine().getDisk().restoreImage(image));
    // A disk heartbeat that is still in flight would reveal the copy to a witness.
    scenario.runFor(Duration.ofMillis(100));
    scenario.getNetwork().resetConnections(Route::isBetweenSites);
    leaseCuts.forEach(NetworkFault::heal);
    images.keySet().forEach(SimulatedNode::start);
  }
}
