package dev.anabranch.systemtest.failover;

import static dev.anabranch.protocol.namespace.FailoverState.FAILOVER_STATE_ABORTED;
import static dev.anabranch.protocol.namespace.FailoverState.FAILOVER_STATE_COMPLETED;
import static dev.anabranch.systemtest.fixture.FailoverFixture.SMALL;
import static dev.anabranch.systemtest.fixture.FailoverFixture.WORKFLOW_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.protocol.admin.FailoverNamespaceResponse;
import dev.anabranch.protocol.admin.LagWindow;
import dev.anabranch.protocol.admin.ListRollbacksRequest;
import dev.anabranch.protocol.admin.ListRollbacksResponse;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.protocol.admin.SiteRole;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.FailoverFixture;
import dev.anabranch.systemtest.fixture.SignalProbe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Graceful and forced failovers, their reports, and sites that lose their disks. */
final class FailoverScenarioTest {
  @Test
  void gracefulFailoverPausesWritesForLessThanTwoSecondsAndRollsNothingBack() {
    FailoverFixture fixture =
        new FailoverFixture(SMALL.withSettings(SettingsUpdate.newBuilder().setForwardWrites(true)));
    SignalProbe probe = fixture.startProbe(fixture.east);
    fixture.scenario.runFor(Duration.ofSeconds(1));

    fixture.west.getClient().failOverGracefully();
    fixture.scenario.runFor(Duration.ofSeconds(2));
    probe.stop();

    assertThat(probe.getErrors()).isEmpty();
    assertThat(probe.getLongestPause()).isLessThan(Duration.ofSeconds(2));
    fixture.scenario.finish();
    assertThat(fixture.scenario.getLedger().getTree(WORKFLOW_ID).getLosingTransitions()).isEmpty();
    assertThat(fixture.west.getClient().describeNamespace().getWindows(0).getStrandedEventCount())
        .isZero();
  }

  @Test
  void twoOperatorsAtOnceProduceOneOrderOfVersionsAndOneActiveSite() {
    FailoverFixture fixture = new FailoverFixture(SMALL);

    var toCentral = fixture.startFailover(fixture.central, true);
    var toWest = fixture.startFailover(fixture.west, true);
    fixture.scenario.waitUntil("both answers", () -> toCentral.isDone() && toWest.isDone());
    fixture.scenario.runFor(Duration.ofSeconds(2));

    assertThat(toCentral.isCompletedExceptionally())
        .isNotEqualTo(toWest.isCompletedExceptionally());
    assertThat(fixture.scenario.getSites())
        .extracting(fixture::getNamespace)
        .containsOnly(fixture.getNamespace(fixture.east));
    assertThat(fixture.scenario.getSites())
        .extracting(site -> site.getClient().describeNamespace().getRole())
        .containsOnlyOnce(SiteRole.SITE_ROLE_ACTIVE);
    fixture.scenario.finish();
  }

  @Test
  void gracefulFailoverDoesNotPauseWritesWhileTheLagIsHigh() {
    FailoverFixture fixture = new FailoverFixture(SMALL);
    fixture.east.holdReplication();
    SignalProbe probe = fixture.startProbe(fixture.east);
    fixture.scenario.runFor(Duration.ofSeconds(2));

    assertThatThrownBy(fixture.west.getClient()::failOverGracefully)
        .hasMessageContaining("site east stays active");
    probe.stop();

    assertThat(probe.getLongestPause()).isLessThan(Duration.ofMillis(500));
    fixture.scenario.finish();
  }

  @Test
  void gracefulFailoverThatCannotDrainAbortsAndEndsTheWritePause() {
    FailoverFixture fixture = new FailoverFixture(SMALL);
    var failover = startStalledDrain(fixture);

    assertThatThrownBy(() -> fixture.scenario.getScheduler().awaitResult(failover))
        .hasMessageContaining("the drain did not finish");

    fixture.east.getClient().awaitActive();
    fixture.east.getClient().signalWorkflow(WORKFLOW_ID, "cleared");
    assertThat(fixture.getNamespace(fixture.east).getFailoversList())
        .extracting(FailoverRecord::getState)
        .containsExactly(FAILOVER_STATE_ABORTED);
    fixture.scenario.finish();
  }

  @Test
  void gracefulFailoverThatIsForcedHalfWayCompletesAndLeavesNoWritePause() {
    FailoverFixture fixture = new FailoverFixture(SMALL);
    Futures.logUnexpectedFailure(startStalledDrain(fixture));

    fixture.central.getClient().failOverByForce();
    fixture.scenario.healFaults();
    fixture.scenario.awaitReplication();
    fixture.east.getClient().failOverGracefully();

    fixture.east.getClient().signalWorkflow(WORKFLOW_ID, "cleared");
    assertThat(fixture.getNamespace(fixture.east).getFailoversList())
        .extracting(FailoverRecord::getState)
        .containsExactly(
            FAILOVER_STATE_ABORTED, FAILOVER_STATE_COMPLETED, FAILOVER_STATE_COMPLETED);
    fixture.scenario.finish();
  }

  @Test
  void gracefulFailoverCompletesAfterItsCoordinatorDies() {
    FailoverFixture fixture = new FailoverFixture(SMALL);
    fixture.moveGlobalLeaderTo(fixture.central);
    var failover = startStalledDrain(fixture);

    fixture.central.cutPower();
    fixture.scenario.getNetwork().healAll();

    assertThat(fixture.scenario.getScheduler().awaitResult(failover).getFailover().getState())
        .isEqualTo(FAILOVER_STATE_COMPLETED);
    fixture.west.getClient().signalWorkflow(WORKFLOW_ID, "cleared");
    fixture.scenario.finish();
  }

  @Test
  void partitionWithoutAQuorumAtTheNewSiteHasAnOpenWindowWhileTheOthersProceed() {
    FailoverFixture fixture =
        new FailoverFixture(ScenarioOptions.DEFAULT.withNodesPerSite(5).withPartitionCount(5));
    // The last two nodes are not metadata voters, and share the replicas of some partitions.
    fixture.west.getNodes().subList(3, 5).forEach(node -> node.getMachine().cutPower());

    fixture.scenario.getScheduler().awaitResult(fixture.startFailover(fixture.west, true));
    DescribeNamespaceResponse description =
        fixture
            .west
            .getClient()
            .pollUntil(
                "activation of the partitions that have a quorum",
                fixture.west.getClient()::describeNamespace,
                status ->
                    status.getWritablePartitionCount() + status.getUnavailablePartitionsCount()
                        == 5);

    assertThat(description.getUnavailablePartitionsCount()).isBetween(1, 4);
    assertThat(description.getWindows(0).getOpenPartitionCount())
        .isEqualTo(description.getUnavailablePartitionsCount());
    fixture.scenario.healFaults();
    fixture.west.getClient().awaitActive();
    assertThat(fixture.west.getClient().describeNamespace().getWindows(0).getOpenPartitionCount())
        .isZero();
    fixture.scenario.finish();
  }

  @Test
  void windowClosesIfAPartitionHasSkippedAFailover() {
    FailoverFixture fixture =
        new FailoverFixture(ScenarioOptions.DEFAULT.withNodesPerSite(5).withPartitionCount(5));
    fixture.west.getNodes().subList(3, 5).forEach(node -> node.getMachine().cutPower());
    fixture.scenario.getScheduler().awaitResult(fixture.startFailover(fixture.west, true));

    fixture.east.getClient().failOverByForce();
    fixture.scenario.finish();
    fixture.scenario.runFor(Duration.ofSeconds(10));

    assertThat(fixture.east.getClient().describeNamespace().getWindowsList())
        .extracting(LagWindow::getOpenPartitionCount)
        .containsExactly(0, 0);
  }

  @Test
  void siteThatDiesJustAfterActivatingLeavesAWindowForEachRollback() {
    FailoverFixture fixture = new FailoverFixture(SMALL);
    fixture.east.holdReplication();
    fixture.west.holdReplication();
    fixture.east.getClient().signalWorkflow(WORKFLOW_ID, "departed");
    fixture.west.getClient().failOverByForce();
    fixture.west.getClient().signalWorkflow(WORKFLOW_ID, "cleared");

    fixture.west.cutPower();
    fixture.central.getClient().failOverByForce();
    fixture.central.getClient().signalWorkflow(WORKFLOW_ID, "loaded");

    assertThat(fixture.central.getClient().describeNamespace().getWindowsList())
        .extracting(LagWindow::getOpenPartitionCount)
        .containsExactly(2, 0);
    fixture.scenario.finish();
    assertThat(fixture.central.getClient().describeNamespace().getWindowsList())
        .allSatisfy(window -> assertThat(window.getOpenPartitionCount()).isZero())
        .allSatisfy(window -> assertThat(window.getStrandedEventCount()).isPositive());
  }

  @Test
  void rollbackCursorReturnsEachRecordOnceAndThenOnlyNewOnes() {
    FailoverFixture fixture = new FailoverFixture(SMALL);
    List<String> workflowIds = List.of("a", "b", "c", "d", "e");
    workflowIds.forEach(
        id -> fixture.east.getClient().startWorkflow(id, new Step.AwaitSignal("x")));
    fixture.scenario.awaitReplication();
    ListRollbacksRequest.Builder request =
        ListRollbacksRequest.newBuilder().setNamespace(Scenario.NAMESPACE).setPageSize(1);
    assertThat(readRollbacks(fixture.east, request)).isEmpty();

    NetworkFault hold = fixture.east.holdReplication();
    workflowIds.forEach(id -> fixture.east.getClient().signalWorkflow(id, "departed"));
    fixture.west.getClient().failOverByForce();
    workflowIds.forEach(id -> fixture.west.getClient().signalWorkflow(id, "cleared"));
    hold.heal();
    fixture.scenario.finish();

    assertThat(readRollbacks(fixture.east, request))
        .extracting(RollbackRecord::getWorkflowId)
        .containsExactlyInAnyOrderElementsOf(workflowIds);
    assertThat(readRollbacks(fixture.east, request)).isEmpty();
    assertThatThrownBy(() -> readRollbacks(fixture.west, request))
        .hasMessageContaining("this site");
  }

  @Test
  void lostSiteIsRetiredWithALostWindowAndAnEmptySiteJoins() {
    FailoverFixture fixture = new FailoverFixture(ScenarioOptions.DEFAULT);
    ScenarioClient west = fixture.west.getClient();
    RetireSiteRequest request = RetireSiteRequest.newBuilder().setSite("east").build();
    assertThatThrownBy(() -> west.call(AdminServiceGrpc.getRetireSiteMethod(), request))
        .hasMessageContaining("not known to be down");
    fixture.east.cutPower();
    west.failOverByForce();

    west.call(AdminServiceGrpc.getRetireSiteMethod(), request);

    assertThat(fixture.getNamespace(fixture.west).getSitesList())
        .containsExactly("central", "west");
    assertThat(west.describeNamespace().getWindows(0).getLost()).isTrue();
    west.signalWorkflow(WORKFLOW_ID, "departed");
    fixture.east.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    fixture.east.startNodes();
    fixture.scenario.waitUntil(
        "the return of east", () -> fixture.getNamespace(fixture.west).getSitesCount() == 3);
    fixture.scenario.awaitReplication();
    fixture.scenario.runFor(Duration.ofSeconds(5));
    fixture.east.getClient().failOverGracefully();
    assertThat(fixture.east.getClient().getHistory(WORKFLOW_ID, ""))
        .isEqualTo(west.getHistory(WORKFLOW_ID, ""));
    fixture.scenario.finish();
  }

  @Test
  void activeSiteThatReturnsWithEmptyDisksNeverWritesUnderItsOldVersion() {
    FailoverFixture fixture = new FailoverFixture(ScenarioOptions.DEFAULT);
    long oldVersion = fixture.getNamespace(fixture.west).getFailoverVersion();

    fixture.east.cutPower();
    fixture.east.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    fixture.east.startNodes();
    SignalProbe probe = fixture.startProbe(fixture.east);
    fixture.awaitSuccessor();
    probe.stop();

    NamespaceRecord namespace = fixture.getNamespace(fixture.west);
    assertThat(probe.getAcknowledgementNanos()).isEmpty();
    assertThat(namespace.getFailoverVersion()).isGreaterThan(oldVersion);
    assertThat(namespace.getFailovers(0).getReason()).contains("empty or restored disks");
    fixture.scenario.finish();
  }

  @Test
  void activeSiteThatReturnsWithOldDisksNeverWritesUnderItsOldVersion() {
    FailoverFixture fixture = new FailoverFixture(SMALL);
    VirtualDisk disk = fixture.east.getNodes().getFirst().getMachine().getDisk();
    VirtualDisk.Image oldImage = disk.copyImage();
    fixture.east.getClient().signalWorkflow(WORKFLOW_ID, "departed");
    fixture.scenario.awaitReplication();
    fixture.scenario.runFor(Duration.ofSeconds(3));

    fixture.east.cutPower();
    disk.restoreImage(oldImage);
    fixture.east.startNodes();
    SignalProbe probe = fixture.startProbe(fixture.east);
    fixture.awaitSuccessor();
    probe.stop();

    assertThat(probe.getAcknowledgementNanos()).isEmpty();
    fixture.scenario.finish();
  }

  /** Starts a graceful failover to west, and returns when east is fenced and cannot drain. */
  private static CompletableFuture<FailoverNamespaceResponse> startStalledDrain(
      FailoverFixture fixture) {
    fixture.east.holdReplication();
    fixture.east.getClient().signalWorkflow(WORKFLOW_ID, "departed");
    var failover = fixture.startFailover(fixture.west, false);
    fixture.awaitFences();
    return failover;
  }

  /** Reads all remaining pages, and leaves the last cursor in {@code request}. */
  private static List<RollbackRecord> readRollbacks(
      SimulatedSite site, ListRollbacksRequest.Builder request) {
    List<RollbackRecord> rollbacks = new ArrayList<>();
    ListRollbacksResponse page;
    do {
      page = site.getClient().call(AdminServiceGrpc.getListRollbacksMethod(), request.build());
      rollbacks.addAll(page.getRollbacksList());
      request.setCursor(page.getCursor());
    } while (page.getHasMore());
    return rollbacks;
  }
}
