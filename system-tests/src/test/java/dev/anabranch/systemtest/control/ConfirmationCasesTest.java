package dev.anabranch.systemtest.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.failover.SiteRestartCasesTest;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rule R9 on three sites: fences, the catch-up before an activation, and lost disks. */
class ConfirmationCasesTest extends ThreeSiteFixture {
  private static final Duration SEVERAL_EXCHANGES = Duration.ofSeconds(10);

  @Test
  void transitionIsConfirmedOnceASecondSiteHasStoredIt() {
    startReplicated(AWAIT_RELEASE);
    NetworkFault toCentral = holdReplication(east, central);
    west.killNodes();
    sendSignal(east, "departed");
    scenario.runFor(SEVERAL_EXCHANGES);
    assertThat(isConfirmed(east, getTipId())).isFalse();

    toCentral.heal();

    awaitConfirmedTip(east);
    assertThat(isConfirmed(central, getTipId())).isTrue();
    finishScenario();
  }

  @Test
  void isolatedSiteRemembersConfirmationsAfterARestart() {
    startReplicated(AWAIT_RELEASE);
    scenario.runFor(SEVERAL_EXCHANGES);

    east.isolate();
    east.killNodes();
    east.startNodes();
    scenario.runFor(SEVERAL_EXCHANGES);

    assertThat(isConfirmed(east, getTipId())).isTrue();
    finishScenario();
  }

  @Test
  void newSiteFetchesConfirmedEntriesAlthoughLogShippingToItIsHeld() {
    String signalId = confirmSignalWithoutWest();
    east.killNodes();

    west.getClient().failOverByForce();

    assertThat(getSignals(west)).containsExactly(signalId);
    finishScenario();
  }

  @Test
  void fenceSurvivesAPowerCutAndKeepsALateTailUnconfirmed() {
    startReplicated(AWAIT_RELEASE);
    NetworkFault isolation = east.isolate();
    sendSignal(east, "stranded");
    TransitionId strandedId = getTipId();
    west.holdReplication();
    west.getClient().failOverByForce();
    sendSignal(west, "rival");
    central.cutPower();
    central.startNodes();

    isolation.heal();
    var stranded = scenario.getLedger().getTree(WORKFLOW_ID).findTransition(strandedId);
    scenario.waitUntil("the stranded tail at central", () -> stranded.isStoredAt("central"));
    scenario.runFor(SEVERAL_EXCHANGES);

    assertThat(isConfirmed(east, strandedId)).isFalse();
    assertThat(isConfirmed(central, strandedId)).isFalse();
    finishScenario();
  }

  @Test
  void wipedSiteIsNotTheSecondSiteOfAnActivation() {
    String signalId = confirmSignalWithoutWest();
    NetworkFault toCentral = holdReplication(east, central);
    wipeSite(central);
    east.killNodes();

    requestForcedFailover(west);
    scenario.runFor(SEVERAL_EXCHANGES);
    assertThat(west.getClient().describeNamespace().getWritablePartitionCount()).isZero();
    toCentral.heal();
    east.startNodes();
    west.getClient().awaitActive();

    assertThat(getSignals(west)).containsExactly(signalId);
    finishScenario();
  }

  @Test
  void wipedSiteConfirmsNothingUntilItHasCaughtUpFromTheActiveSite() {
    startReplicated(AWAIT_RELEASE);
    NetworkFault fromEast = east.holdReplication();
    sendSignal(east, "stranded");
    TransitionId strandedId = getTipId();
    west.holdReplication();
    west.getClient().failOverByForce();
    sendSignal(west, "rival");
    wipeSite(central);

    fromEast.heal();
    scenario.runFor(SEVERAL_EXCHANGES);

    assertThat(scenario.getLedger().getTree(WORKFLOW_ID).findTip("central"))
        .extracting(StoredTransition::getId)
        .isEqualTo(strandedId);
    assertThat(isConfirmed(east, strandedId)).isFalse();
    finishScenario();
  }

  @Test
  void retiringADeadSiteLetsTheOthersActivateWithAWipedSite() {
    startReplicated(AWAIT_RELEASE);
    NetworkFault toCentral = holdReplicationTo(central);
    wipeSite(central);
    east.killNodes();
    requestForcedFailover(west);
    toCentral.heal();
    scenario.runFor(SEVERAL_EXCHANGES);

    west.getClient()
        .call(
            AdminServiceGrpc.getRetireSiteMethod(),
            RetireSiteRequest.newBuilder().setSite("east").build());
    west.getClient().awaitActive();
    sendSignal(west, "departed");

    awaitConfirmedTip(west);
    scenario.checkConvergence(List.of("central", "west"));
  }

  @Test
  void wipedSiteRefusesReadsUntilItHasCaughtUp() {
    startReplicated(AWAIT_RELEASE);
    NetworkFault toWest = holdReplicationTo(west);
    wipeSite(west);
    ScenarioClient client = west.getClient();

    SiteRestartCasesTest.assertReadsAreRefused(client);
    toWest.heal();

    assertThat(client.getHistory(WORKFLOW_ID, ""))
        .isEqualTo(east.getClient().getHistory(WORKFLOW_ID, ""));
    finishScenario();
  }

  @Test
  void forcedFailoverToASiteThatAwaitsACopyIsRefused() {
    startReplicated(AWAIT_RELEASE);
    holdReplicationTo(west);
    wipeSite(west);

    ApiException error = catchApiException(() -> requestForcedFailover(west));

    assertThat(error.getCode()).isEqualTo(Code.FAILED_PRECONDITION);
    assertThat(error).hasMessageContaining("Site west is receiving a snapshot");
    sendSignal(east, "departed");
    finishScenario();
  }

  @Test
  void automaticFailoverSelectsNoSiteThatAwaitsACopy() {
    east.getClient()
        .call(
            AdminServiceGrpc.getUpdateNamespaceMethod(),
            UpdateNamespaceRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setSettings(SettingsUpdate.newBuilder().setAutomaticFailover(true))
                .build());
    startReplicated(AWAIT_RELEASE);
    holdReplicationTo(west);
    holdReplicationTo(central);
    wipeSite(west);
    wipeSite(central);

    east.killNodes();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(west.getClient().describeNamespace().getNamespace().getFailoversList()).isEmpty();
    finishScenario();
  }

  /** Returns the ID of a signal that east and central have recorded as confirmed. */
  private String confirmSignalWithoutWest() {
    startReplicated(AWAIT_RELEASE);
    holdReplicationTo(west);
    String signalId = sendSignal(east, "confirmed");
    awaitConfirmedTip(east);
    scenario.runFor(SEVERAL_EXCHANGES);
    return signalId;
  }

  private NetworkFault holdReplicationTo(SimulatedSite site) {
    return scenario
        .getNetwork()
        .holdFrames(
            Route.matchReplication().and(route -> route.target().site().equals(site.getName())));
  }

  private void wipeSite(SimulatedSite site) {
    site.killNodes();
    site.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    site.startNodes();
    scenario.runFor(Duration.ofSeconds(20));
  }

  private void requestForcedFailover(SimulatedSite target) {
    target
        .getClient()
        .callOnce(
            AdminServiceGrpc.getFailoverNamespaceMethod(),
            scenario.getRequests().createFailover(target.getName(), true));
  }

  private TransitionId getTipId() {
    return scenario.getLedger().getTree(WORKFLOW_ID).getWinningTip().getId();
  }

  private void awaitConfirmedTip(SimulatedSite site) {
    scenario.waitUntil("the confirmation of the tip", () -> isConfirmed(site, getTipId()));
  }

  static boolean isConfirmed(SimulatedSite site, TransitionId id) {
    return site.getClient().describeNamespace().getPartitions(0).getLogsList().stream()
        .filter(log -> log.getWatermark().getFailoverVersion() == id.getFailoverVersion())
        .anyMatch(log -> log.getConfirmedSequence() >= id.getOriginSequence());
  }
}
