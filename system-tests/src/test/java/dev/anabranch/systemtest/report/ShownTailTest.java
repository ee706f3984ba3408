package dev.anabranch.systemtest.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.systemtest.failover.SiteRestartCasesTest;
import dev.anabranch.systemtest.fixture.MethodIds;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby loses its disks after it has shown a stranded tail that the active site lacks. */
class ShownTailTest extends ThreeSiteFixture {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(30);

  @Test
  void standbyServesNoShorterHistoryWhileTheSourceOfTheTailIsDown() {
    String stranded = showTailAndWipeWest();
    east.killNodes();
    scenario.runFor(SETTLING_TIME);

    SiteRestartCasesTest.assertReadsAreRefused(west.getClient());
    finishScenario();
    assertThat(getSignals(west)).containsExactly(stranded);
  }

  @Test
  void standbyServesReadsIfTheSilentSiteHasHandedOverItsTail() {
    startReplicated(AWAIT_RELEASE);
    NetworkFault isolation = east.isolate();
    String stranded = sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    isolation.heal();
    scenario.runFor(SETTLING_TIME);

    scenario.getNetwork().cutRoutes(Route.matchBothWays("east", "west"));
    west.killNodes();
    west.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    west.startNodes();
    scenario.runFor(SETTLING_TIME);

    assertThat(getSignals(west)).containsExactly(stranded);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void siteBecomesActiveOnlyWithTheTailThatItHasShown(boolean isForced) {
    String stranded = showTailAndWipeWest();

    ApiException error =
        catchApiException(
            () ->
                central
                    .getClient()
                    .callOnce(
                        AdminServiceGrpc.getFailoverNamespaceMethod(),
                        scenario.getRequests().createFailover("west", isForced)));

    assertThat(error).hasMessageContaining("only an unreachable site has");
    finishScenario();
    west.getClient().failOverByForce();
    assertThat(getSignals(west)).containsExactly(stranded);
  }

  @Test
  void forcedFailoverIsAbortedIfTheCatchUpOfItsTargetEndsWithoutATail() {
    String first = scheduleEndOfCatchUp();

    ApiException error =
        catchApiException(
            () ->
                central
                    .getClient()
                    .callOnce(
                        AdminServiceGrpc.getFailoverNamespaceMethod(),
                        scenario.getRequests().createFailover("west", true)));
    scenario.runFor(SETTLING_TIME);

    assertThat(west.getClient().describeNamespace().getAwaitedSitesList()).isEmpty();
    assertThat(error).hasMessageContaining("only an unreachable site has");
    String second = sendSignal(central, "second");
    assertThat(getSignals(central)).containsExactly(first, second);
  }

  @Test
  void forcedFailoverIsAbortedIfSuchATargetIsSilentAfterTheRevocation() {
    verifyAbortWithSilentTarget(Duration.ofSeconds(3));
  }

  @Test
  void forcedFailoverIsAbortedIfSuchATargetAnswersNeitherCheck() {
    verifyAbortWithSilentTarget(Duration.ZERO);
  }

  private void verifyAbortWithSilentTarget(Duration silenceDelay) {
    String first = scheduleEndOfCatchUp();
    ByteString statusMethodId = MethodIds.encodeMethodId("replication.status");
    long silenceStartNanos = scenario.getScheduler().getNowNanos() + silenceDelay.toNanos();
    scenario
        .getNetwork()
        .dropMatchingFrames(
            Route.matchOneWay("central", "west"),
            frame ->
                scenario.getScheduler().getNowNanos() > silenceStartNanos
                    && frame.substring(1).startsWith(statusMethodId));

    central
        .getClient()
        .getChannel()
        .sendCall(
            AdminServiceGrpc.getFailoverNamespaceMethod(),
            scenario.getRequests().createFailover("west", true),
            SETTLING_TIME);
    scenario.runFor(SETTLING_TIME.multipliedBy(2));

    assertThat(west.getClient().describeNamespace().getAwaitedSitesList()).isEmpty();
    String second = sendSignal(central, "second");
    assertThat(getSignals(central)).containsExactly(first, second);
  }

  @Test
  void siteThatBecomesActiveServesNoShorterHistory() {
    String stranded = showTailAndWipeWest();
    killEastAndWipeCentral();

    scenario.healFaults();

    west.getClient().awaitActive();
    assertThat(getSignals(west)).containsExactly(stranded);
  }

  @Test
  void retirementOfTheSourceOfTheTailEndsTheWaitOfAnActivation() {
    showTailAndWipeWest();
    killEastAndWipeCentral();

    west.getClient()
        .call(
            AdminServiceGrpc.getRetireSiteMethod(),
            RetireSiteRequest.newBuilder().setSite("east").build());

    west.getClient().awaitActive();
    assertThat(west.getClient().describeNamespace().getWindows(0).getLost()).isTrue();
  }

  /** West is selected, and waits for east. */
  private void killEastAndWipeCentral() {
    east.killNodes();
    scenario.runFor(SETTLING_TIME);
    central.killNodes();
    central.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    central.startNodes();
    scenario.runFor(SETTLING_TIME);
    var description = west.getClient().describeNamespace();
    assertThat(description.getNamespace().getActiveSite()).isEqualTo("west");
    assertThat(description.getAwaitedSitesList()).containsExactly("east");
    SiteRestartCasesTest.assertReadsAreRefused(west.getClient());
  }

  /** Returns the signal of the tail, which then only east has. */
  private String showTailAndWipeWest() {
    startReplicated(AWAIT_RELEASE);
    NetworkFault isolation = east.isolate();
    String stranded = sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    scenario.runFor(SETTLING_TIME);
    holdReplication(east, central);
    NetworkFault relayCut =
        scenario
            .getNetwork()
            .cutRoutes(Route.matchReplication().and(Route.matchBothWays("west", "central")));
    isolation.heal();
    west.getClient()
        .pollUntil("the stranded tail", () -> getSignals(west), List.of(stranded)::equals);

    scenario.getNetwork().cutRoutes(Route.matchBothWays("east", "west"));
    west.killNodes();
    west.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    relayCut.heal();
    west.startNodes();
    scenario.runFor(SETTLING_TIME);
    return stranded;
  }

  /** Returns the signal that west lacks until then. */
  private String scheduleEndOfCatchUp() {
    startReplicated(AWAIT_RELEASE);
    east.killNodes();
    central.getClient().failOverByForce();
    scenario.runFor(SETTLING_TIME);
    NetworkFault hold = central.holdReplication();
    String first = sendSignal(central, "first");
    west.killNodes();
    west.startNodes();
    scenario.runFor(Duration.ofSeconds(8));
    // East cannot reach the global leader, so it refuses the request for its tail at once.
    scenario.getNetwork().cutRoutes(Route.matchBothWays("east", "central"));
    east.startNodes();
    scenario.runFor(Duration.ofSeconds(8));
    assertThat(west.getClient().describeNamespace().getRecoveringPartitionCount()).isPositive();
    // The catch-up ends during the revocation. An activation at west would then wait for east.
    scenario.getScheduler().schedule(Duration.ofMillis(300), hold::heal);
    return first;
  }
}
