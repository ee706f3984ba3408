package dev.anabranch.systemtest.failover;

import static dev.anabranch.systemtest.fixture.FailoverFixture.SMALL;
import static dev.anabranch.systemtest.fixture.FailoverFixture.WORKFLOW_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.SiteRole;
import dev.anabranch.protocol.namespace.FailoverKind;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.FailoverFixture;
import dev.anabranch.systemtest.fixture.SignalProbe;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lease (R1) and automatic failover. Every scenario also checks that one site is active. */
final class LeaseScenarioTest {
  private static final ScenarioOptions AUTOMATIC = SMALL.withAutomaticFailover(true);

  @Test
  void isolatedSiteStopsWritingBeforeItsSuccessorStarts() {
    FailoverFixture fixture = new FailoverFixture(AUTOMATIC);
    SignalProbe oldSite = fixture.startProbe(fixture.east);
    fixture.east.startWorker();

    fixture.east.isolate();
    SignalProbe newSite = fixture.startProbe(fixture.awaitSuccessor());
    fixture.scenario.runFor(Duration.ofSeconds(2));
    oldSite.stop();
    newSite.stop();

    assertThat(oldSite.getAcknowledgementNanos().getLast())
        .isLessThan(newSite.getAcknowledgementNanos().getFirst());
    assertThat(oldSite.getErrors())
        .extracting(ApiException::getCode)
        .containsOnly(Code.UNAVAILABLE);
    assertThat(fixture.east.getClient().describeNamespace().getRole())
        .isEqualTo(SiteRole.SITE_ROLE_UNCONFIRMED);
    fixture.scenario.finish();
  }

  @Test
  void nodePausedPastTheLeaseAcknowledgesNothingAtTheOldVersion() {
    FailoverFixture fixture = new FailoverFixture(AUTOMATIC);
    fixture.east.startWorker();
    SignalProbe probe = fixture.startProbe(fixture.east);
    fixture.scenario.runFor(Duration.ofMillis(1_001));

    fixture.east.getNodes().getFirst().getMachine().pauseProcess();
    long pauseNanos = fixture.scenario.getScheduler().getNowNanos();
    fixture.awaitSuccessor();
    fixture.east.isolate();
    fixture.east.startNodes();
    fixture.scenario.runFor(Duration.ofSeconds(3));
    probe.stop();

    assertThat(probe.getAcknowledgementNanos().getLast())
        .isLessThan(pauseNanos + Duration.ofMillis(100).toNanos());
    fixture.scenario.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void siteSuspendedWithAStoppedMonotonicClockAcknowledgesNothingAfterResuming(
      boolean isWallClockStopped) {
    FailoverFixture fixture = new FailoverFixture(AUTOMATIC);
    var machine = fixture.east.getNodes().getFirst().getMachine();
    long suspensionNanos = machine.getClock().getMonotonicNanos();
    fixture.east.isolate();
    machine.pauseProcess();
    fixture.awaitSuccessor();

    Duration suspension =
        Duration.ofNanos(machine.getClock().getMonotonicNanos() - suspensionNanos);
    machine.getClock().omitFromMonotonicClock(suspension);
    if (isWallClockStopped) {
      machine.getClock().shiftWallClock(suspension.negated());
      machine.getClock().addToBootTimeClock(suspension);
    }
    machine.resumeProcess();
    SignalProbe probe = fixture.startProbe(fixture.east);
    fixture.scenario.runFor(Duration.ofSeconds(3));
    probe.stop();

    assertThat(probe.getAcknowledgementNanos()).isEmpty();
    fixture.scenario.finish();
  }

  @Test
  void wallClockStepsRefuseNoWriteAndCauseNoFailover() {
    FailoverFixture fixture = new FailoverFixture(AUTOMATIC);
    SignalProbe probe = fixture.startProbe(fixture.east);

    for (int offsetSeconds : new int[] {30, -60, 30}) {
      fixture
          .east
          .getNodes()
          .getFirst()
          .getMachine()
          .getClock()
          .shiftWallClock(Duration.ofSeconds(offsetSeconds));
      fixture.scenario.runFor(Duration.ofSeconds(7));
    }
    probe.stop();

    assertThat(probe.getErrors()).isEmpty();
    assertThat(fixture.getNamespace(fixture.east).getFailoversList()).isEmpty();
    fixture.scenario.finish();
  }

  @Test
  void deathOfTheStandbyWithTheGlobalLeaderRefusesNoWrite() {
    FailoverFixture fixture =
        new FailoverFixture(ScenarioOptions.DEFAULT.withAutomaticFailover(true));
    fixture.moveGlobalLeaderTo(fixture.central);
    SignalProbe probe = fixture.startProbe(fixture.east);

    fixture.central.cutPower();
    fixture.scenario.runFor(Duration.ofSeconds(15));
    probe.stop();

    assertThat(probe.getErrors()).isEmpty();
    assertThat(probe.getLongestPause()).isLessThan(Duration.ofMillis(500));
    assertThat(fixture.getNamespace(fixture.east).getFailoversList()).isEmpty();
    fixture.scenario.finish();
  }

  @Test
  void deathOfTheActiveSiteWithTheGlobalLeaderResumesWritesWithinTenSeconds() {
    FailoverFixture fixture =
        new FailoverFixture(ScenarioOptions.DEFAULT.withAutomaticFailover(true));
    fixture.moveGlobalLeaderTo(fixture.east);
    long deathNanos = fixture.scenario.getScheduler().getNowNanos();

    fixture.east.cutPower();
    fixture.awaitSuccessor().getClient().signalWorkflow(WORKFLOW_ID, "departed");

    assertThat(Duration.ofNanos(fixture.scenario.getScheduler().getNowNanos() - deathNanos))
        .isLessThan(Duration.ofSeconds(10));
    assertThat(fixture.getNamespace(fixture.west).getFailoversList())
        .extracting(FailoverRecord::getKind)
        .containsExactly(FailoverKind.FAILOVER_KIND_AUTOMATIC);
    fixture.scenario.finish();
  }

  @Test
  void oneSurvivingNodeDoesNotKeepItsSiteActive() {
    FailoverFixture fixture =
        new FailoverFixture(ScenarioOptions.DEFAULT.withAutomaticFailover(true));
    SimulatedNode holder = fixture.awaitLeader(fixture.east, GroupId.SITE_METADATA);

    fixture.east.getNodes().stream()
        .filter(node -> !node.equals(holder))
        .forEach(node -> node.getMachine().cutPower());

    fixture.awaitSuccessor().getClient().signalWorkflow(WORKFLOW_ID, "departed");
    fixture.scenario.finish();
  }

  @Test
  void deathOfTheLeaseHolderDoesNotInterruptTheLease() {
    FailoverFixture fixture =
        new FailoverFixture(ScenarioOptions.DEFAULT.withAutomaticFailover(true));

    fixture.awaitLeader(fixture.east, GroupId.SITE_METADATA).getMachine().cutPower();
    SignalProbe probe = fixture.startProbe(fixture.east);
    fixture.scenario.runFor(Duration.ofSeconds(12));
    probe.stop();

    assertThat(probe.getLongestPause()).isLessThan(Duration.ofSeconds(3));
    assertThat(fixture.getNamespace(fixture.west).getFailoversList()).isEmpty();
    fixture.scenario.finish();
  }

  @ParameterizedTest
  @ValueSource(strings = {"both", "outgoing", "incoming"})
  void cutLinkBetweenTwoSitesCausesNoFailover(String direction) {
    FailoverFixture fixture = new FailoverFixture(AUTOMATIC);
    fixture
        .scenario
        .getNetwork()
        .cutRoutes(
            switch (direction) {
              case "outgoing" -> Route.matchOneWay("east", "central");
              case "incoming" -> Route.matchOneWay("central", "east");
              default -> Route.matchBothWays("east", "central");
            });
    SignalProbe probe = fixture.startProbe(fixture.east);

    fixture.scenario.runFor(Duration.ofSeconds(30));
    probe.stop();
    fixture.scenario.awaitReplication();

    assertThat(probe.getErrors()).isEmpty();
    assertThat(fixture.getNamespace(fixture.west).getFailoversList()).isEmpty();
    fixture.scenario.finish();
  }

  @Test
  void siteThatCanSendButNotReceiveIsReplacedOnce() {
    FailoverFixture fixture = new FailoverFixture(AUTOMATIC);
    fixture
        .scenario
        .getNetwork()
        .cutRoutes(Route.matchOneWay("central", "east").or(Route.matchOneWay("west", "east")));

    fixture.awaitSuccessor();
    fixture.scenario.runFor(Duration.ofSeconds(30));

    assertThat(fixture.getNamespace(fixture.west).getFailoversList()).hasSize(1);
    fixture.scenario.finish();
  }

  @Test
  void automaticFailoverChoosesTheSiteWithTheLeastLag() {
    FailoverFixture fixture = new FailoverFixture(AUTOMATIC);
    fixture
        .scenario
        .getNetwork()
        .holdFrames(Route.matchReplication().and(route -> route.target().site().equals("central")));
    fixture.east.getClient().signalWorkflow(WORKFLOW_ID, "departed");
    fixture.scenario.awaitReplication(List.of("east", "west"));

    fixture.east.killNodes();

    assertThat(fixture.awaitSuccessor().getName()).isEqualTo("west");
    fixture.scenario.finish();
  }

  @Test
  void restartedLastSiteRefusesReadsAndWritesUntilTheOtherSitesReturn() {
    FailoverFixture fixture = new FailoverFixture(AUTOMATIC);
    List<HistoryEvent> history = fixture.east.getClient().getHistory(WORKFLOW_ID, "");

    fixture.central.cutPower();
    fixture.west.cutPower();
    fixture.east.cutPower();
    fixture.east.startNodes();
    SignalProbe probe = fixture.startProbe(fixture.east);
    fixture.scenario.runFor(Duration.ofSeconds(10));
    probe.stop();

    assertThat(probe.getAcknowledgementNanos()).isEmpty();
    assertThatThrownBy(() -> fixture.east.getClient().getHistory(WORKFLOW_ID, ""))
        .hasMessageContaining("has not yet caught up");
    fixture.central.startNodes();
    fixture.scenario.runFor(Duration.ofSeconds(30));
    assertThatThrownBy(() -> fixture.east.getClient().getHistory(WORKFLOW_ID, ""))
        .hasMessageContaining("has not yet caught up");
    fixture.west.startNodes();
    assertThat(fixture.east.getClient().getHistory(WORKFLOW_ID, "")).isEqualTo(history);
    fixture.scenario.finish();
  }

  @Test
  void pauseOfAllSitesCausesNoFailover() {
    FailoverFixture fixture = new FailoverFixture(AUTOMATIC);

    fixture.scenario.getNodes().forEach(node -> node.getMachine().pauseProcess());
    fixture.scenario.runFor(Duration.ofSeconds(20));
    fixture.west.startNodes();
    fixture.central.startNodes();
    fixture.scenario.runFor(Duration.ofSeconds(3));
    fixture.east.startNodes();
    fixture.scenario.runFor(Duration.ofSeconds(15));

    assertThat(fixture.getNamespace(fixture.west).getFailoversList()).isEmpty();
    fixture.scenario.finish();
  }

  @Test
  void activeSiteThatRestartsLastCausesNoFailover() {
    FailoverFixture fixture = new FailoverFixture(AUTOMATIC);

    fixture.scenario.getSites().forEach(SimulatedSite::cutPower);
    fixture.west.startNodes();
    fixture.central.startNodes();
    fixture.scenario.runFor(Duration.ofSeconds(40));
    fixture.east.startNodes();
    fixture.east.getClient().awaitActive();

    assertThat(fixture.getNamespace(fixture.west).getFailoversList())
        .extracting(FailoverRecord::getTargetSite)
        .containsOnly("east");
    fixture.scenario.finish();
  }

  @Test
  void restartedVoterOutwaitsTheGrantsOfItsEarlierProcess() {
    FailoverFixture fixture = new FailoverFixture(ScenarioOptions.DEFAULT);
    fixture.moveGlobalLeaderTo(fixture.central);
    SimulatedNode leader = fixture.awaitLeader(fixture.central, GroupId.GLOBAL_METADATA);
    List<SimulatedNode> followers =
        fixture.central.getNodes().stream().filter(node -> !node.equals(leader)).toList();
    // Four voters stop granting to east. With a fifth that forgot its grants, they are a majority.
    fixture
        .scenario
        .getNetwork()
        .cutRoutes(
            Route.matchBothWays("east", "west")
                .or(
                    Route.matchSite("east")
                        .and(Route.matchNode(followers.getFirst().getNodeId()))));
    fixture.scenario.runFor(Duration.ofSeconds(8));

    fixture.east.isolate();
    followers.getLast().getMachine().killProcess();
    followers.getLast().start();

    assertEastStopsBeforeWestStarts(fixture);
  }

  @Test
  void voterWithAnOldDiskDoesNotGrantARevokedLease() {
    FailoverFixture fixture = new FailoverFixture(SMALL);
    VirtualDisk disk = fixture.central.getNodes().getFirst().getMachine().getDisk();
    VirtualDisk.Image imageBeforeFailover = disk.copyImage();
    NetworkFault isolation = fixture.east.isolate();
    fixture.west.getClient().failOverByForce();

    // East and central are a majority, and neither has a record of the failover.
    fixture.west.isolate();
    fixture.central.cutPower();
    disk.restoreImage(imageBeforeFailover);
    fixture.central.startNodes();
    isolation.heal();
    SignalProbe probe = fixture.startProbe(fixture.east);
    fixture.scenario.runFor(Duration.ofSeconds(20));
    probe.stop();

    assertThat(probe.getAcknowledgementNanos()).isEmpty();
    fixture.scenario.finish();
  }

  @Test
  void leaseHoldsWhenClockRatesAreOffByFourPercent() {
    FailoverFixture fixture = new FailoverFixture(SMALL);
    fixture.moveGlobalLeaderTo(fixture.central);
    for (SimulatedNode node : fixture.scenario.getNodes()) {
      boolean isSlow = fixture.east.getNodes().contains(node);
      node.getMachine().getClock().setDrift(isSlow ? -40_000 : 40_000);
    }

    fixture.east.isolate();

    assertEastStopsBeforeWestStarts(fixture);
  }

  @Test
  void transitionWithAHigherVersionEndsTheOldSitesAuthority() {
    FailoverFixture fixture = new FailoverFixture(SMALL);
    fixture.moveGlobalLeaderTo(fixture.central);
    var failover = fixture.startFailover(fixture.west, false);
    fixture.awaitFences();

    // East keeps its lease for a few seconds, and does not learn the outcome.
    fixture
        .scenario
        .getNetwork()
        .holdFrames(
            Route.matchClass(TrafficClass.CONTROL)
                .and(route -> route.isBetweenSites() && route.target().site().equals("east")));
    fixture.scenario.getScheduler().awaitResult(failover);
    fixture.west.getClient().signalWorkflow(WORKFLOW_ID, "departed");
    fixture
        .east
        .getClient()
        .awaitEvents(WORKFLOW_ID, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED, 1);

    var description = fixture.east.getClient().describeNamespace();
    assertThat(description.getNamespace().getActiveSite()).isEqualTo("east");
    assertThat(description.getLease().getRemainingMillis()).isPositive();
    assertThat(description.getRole()).isEqualTo(SiteRole.SITE_ROLE_UNCONFIRMED);
    fixture.scenario.finish();
  }

  @Test
  void wallClockJumpsBreakNoLeaseAndNeverReverseWorkflowTime() {
    FailoverFixture fixture = new FailoverFixture(AUTOMATIC);
    shiftWallClock(fixture.east, Duration.ofMinutes(10));
    shiftWallClock(fixture.west, Duration.ofMinutes(-10));
    fixture.scenario.runFor(Duration.ofSeconds(10));
    fixture.east.getClient().startWorkflow("timed", new Step.AwaitSignal("arrived"));
    assertThat(fixture.getNamespace(fixture.west).getFailoversList()).isEmpty();

    fixture.west.getClient().failOverGracefully();
    fixture.west.startWorker();
    fixture.west.getClient().signalWorkflow("timed", "arrived");
    fixture.west.getClient().awaitResult("timed");

    assertThat(fixture.west.getClient().getHistory("timed", ""))
        .extracting(event -> event.getEventTime().getSeconds())
        .isSorted();
    fixture.scenario.finish();
  }

  private static void assertEastStopsBeforeWestStarts(FailoverFixture fixture) {
    SignalProbe oldSite = fixture.startProbe(fixture.east);
    fixture.scenario.getScheduler().awaitResult(fixture.startFailover(fixture.west, true));
    long activationNanos = fixture.scenario.getScheduler().getNowNanos();
    fixture.scenario.runFor(Duration.ofSeconds(6));
    oldSite.stop();

    assertThat(oldSite.getAcknowledgementNanos().getLast()).isLessThan(activationNanos);
    fixture.scenario.finish();
  }

  private static void shiftWallClock(SimulatedSite site, Duration offset) {
    site.getNodes().forEach(node -> node.getMachine().getClock().shiftWallClock(offset));
  }
}
