package dev.anabranch.tools.simulation.scenario.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.protocol.namespace.SiteDetachment;
import dev.anabranch.server.store.PartitionTable;
import dev.anabranch.tools.simulation.environment.NetworkFault;
import dev.anabranch.tools.simulation.environment.Route;
import dev.anabranch.tools.simulation.environment.VirtualDisk;
import dev.anabranch.tools.simulation.scenario.SimulatedNode;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

  @Test
  void standbyOnRecentCopiesIsNotTheSecondSiteOfAFailover() {
    holdReplication(east, central);
    Map<SimulatedNode, VirtualDisk.Image> images = copyDisks(west.getNodes());
    String confirmed = sendShippedSignal();
    east.isolate();
    east.cutPower();
    restartOnCopies(images);
    scenario.runFor(SETTLING_TIME);

    central
        .getClient()
        .getChannel()
        .sendCall(
            AdminServiceGrpc.getFailoverNamespaceMethod(),
            scenario.getRequests().createFailover("central", true),
            SETTLING_TIME);
    scenario.runFor(SETTLING_TIME);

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
    return Maps.toMap(nodes, node -> node.getMachine().getDisk().copyImage());
  }

  private void restartOnCopies(Map<SimulatedNode, VirtualDisk.Image> images) {
    images.keySet().forEach(node -> node.getMachine().cutPower());
    images.forEach((node, image) -> node.getMachine().getDisk().restoreImage(image));
    scenario.getNetwork().resetConnections(Route::isBetweenSites);
    leaseCuts.forEach(NetworkFault::heal);
    images.keySet().forEach(SimulatedNode::start);
  }
}
