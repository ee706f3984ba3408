package dev.anabranch.systemtest.sites;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.Membership;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.protocol.admin.SiteRole;
import dev.anabranch.protocol.namespace.Durability;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.node.Node;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.failover.SiteRestartCasesTest;
import dev.anabranch.systemtest.fixture.MethodIds;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.namespace.v1.NamespaceConfig;
import io.temporal.api.workflowservice.v1.UpdateNamespaceRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A change of the directory is in force when its command reports success, and stays so. */
class DirectoryCommandTest extends ThreeSiteFixture {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(20);

  private final SimulatedSite leaderSite;
  private final SimulatedSite followerSite;

  DirectoryCommandTest() {
    scenario.runFor(SETTLING_TIME);
    Membership membership = requireNonNull(east.getNodes().getFirst().findNode()).getMembership();
    leaderSite =
        scenario.getSite(
            requireNonNull(membership.getRouter().findLeader("east", GroupId.GLOBAL_METADATA))
                .site());
    followerSite = leaderSite.equals(west) ? central : west;
  }

  @Test
  void updateAtAStaleSiteIsNotAcknowledgedWithoutEffect() {
    followerSite.isolate();
    setRetentionDays(leaderSite, 1);

    assertThat(catchApiException(() -> setRetentionDays(followerSite, 3)).getCode())
        .isIn(Code.UNAVAILABLE, Code.DEADLINE_EXCEEDED);
  }

  @Test
  void retiredIncarnationCannotTakeItsSiteBack() {
    startReplicated(AWAIT_RELEASE);
    List<VirtualDisk.Image> retiredDisks = west.copyDisks();
    west.cutPower();
    scenario.runFor(SETTLING_TIME);
    east.getClient()
        .call(
            AdminServiceGrpc.getRetireSiteMethod(),
            RetireSiteRequest.newBuilder().setSite("west").build());
    west.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    west.startNodes();
    scenario.runFor(SETTLING_TIME);
    Map<String, Long> incarnations =
        east.getClient().describeNamespace().getNamespace().getReplacementIncarnationsMap();

    west.restoreDisks(retiredDisks, /* hasRestoredOption= */ false);
    scenario.runFor(SETTLING_TIME);

    assertThat(east.getClient().describeNamespace().getNamespace().getReplacementIncarnationsMap())
        .isNotEmpty()
        .isEqualTo(incarnations);
    assertThat(west.getClient().describeNamespace().getLease().getRemainingMillis()).isZero();
    SiteRestartCasesTest.assertReadsAreRefused(west.getClient());
  }

  @Test
  void forcedFailoverIsRelayedAroundACutLinkToTheGlobalLeader() {
    scenario
        .getNetwork()
        .cutRoutes(Route.matchBothWays(leaderSite.getName(), followerSite.getName()));
    scenario.runFor(SETTLING_TIME);

    followerSite
        .getClient()
        .call(
            AdminServiceGrpc.getFailoverNamespaceMethod(),
            scenario.getRequests().createFailover(followerSite.getName(), /* isForced= */ true));

    followerSite.getClient().awaitActive();
    finishScenario();
  }

  @Test
  void multiSiteDurabilityIsAcknowledgedOnlyWhenAnIsolatedActiveSiteHasStopped() {
    followerSite.getClient().failOverGracefully();
    followerSite.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    followerSite.isolate();

    requireMultiSiteDurability();

    assertThat(followerSite.getClient().describeNamespace().getWritablePartitionCount()).isZero();
  }

  @Test
  void multiSiteDurabilityDoesNotWaitForTheLeaseOfAReachableSite() {
    followerSite.getClient().failOverGracefully();
    long startNanos = scenario.getScheduler().getNowNanos();

    requireMultiSiteDurability();

    assertThat(Duration.ofNanos(scenario.getScheduler().getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void newActiveSiteServesNoReadBeforeItHasTheConfirmedHistory() {
    startReplicated(AWAIT_RELEASE);
    holdReplication(east, west);
    holdReplication(central, west);
    String confirmed = sendSignal(east, "confirmed");
    scenario.awaitReplication(List.of("east", "central"));

    central
        .getClient()
        .call(
            AdminServiceGrpc.getFailoverNamespaceMethod(),
            scenario.getRequests().createFailover("west", /* isForced= */ true));

    assertThat(getSignals(west)).containsExactly(confirmed);
    finishScenario();
  }

  @Test
  void restartedIsolatedSiteIsUnconfirmedForANamespaceOfOneSite() {
    ScenarioClient client = scenario.createClient("west", "local");
    client.call(
        AdminServiceGrpc.getCreateNamespaceMethod(),
        CreateNamespaceRequest.newBuilder()
            .setNamespace("local")
            .setActiveSite("west")
            .addSites("west")
            .build());
    client.awaitActive();
    NetworkFault isolation = west.isolate();
    west.cutPower();
    west.startNodes();
    scenario.runFor(SETTLING_TIME);

    assertThat(client.describeNamespace().getRole()).isEqualTo(SiteRole.SITE_ROLE_UNCONFIRMED);

    isolation.heal();
    client.awaitActive();
    west.isolate();
    scenario.runFor(SETTLING_TIME);
    assertThat(client.describeNamespace().getRole()).isEqualTo(SiteRole.SITE_ROLE_ACTIVE);
    client.startWorkflow("local-1", AWAIT_RELEASE);
  }

  @Test
  void globalGroupWaitsForTheOnlyCopyOfARevision() {
    SimulatedSite survivor = followerSite;
    List<SimulatedSite> lostSites =
        scenario.getSites().stream().filter(site -> !site.equals(survivor)).toList();
    scenario.getNetwork().cutRoutes(Route.matchBothWays(leaderSite.getName(), survivor.getName()));
    scenario.createNamespace("late", leaderSite.getName(), SettingsUpdate.getDefaultInstance());
    scenario.runFor(SETTLING_TIME);
    scenario.getSites().forEach(SimulatedSite::cutPower);
    scenario.runFor(SETTLING_TIME);
    lostSites.forEach(site -> site.getNodes().getFirst().getMachine().getDisk().wipe());

    scenario.healFaults();
    for (int millis = 0;
        !lostSites.stream().allMatch(DirectoryCommandTest::isAdmittedToGlobalGroup);
        millis++) {
      assertThat(millis).isLessThan(60_000);
      scenario.runFor(Duration.ofMillis(1));
    }
    survivor.cutPower();
    scenario.runFor(SETTLING_TIME);
    survivor.startNodes();
    scenario.runFor(SETTLING_TIME);

    for (SimulatedSite site : scenario.getSites()) {
      assertThat(
              scenario
                  .createClient(site.getName(), "late")
                  .describeNamespace()
                  .getNamespace()
                  .getName())
          .isEqualTo("late");
    }
  }

  private static boolean isAdmittedToGlobalGroup(SimulatedSite site) {
    Node node = site.getNodes().getFirst().findNode();
    return node != null
        && node.getReplicaHost().getStatuses().stream()
            .anyMatch(
                status -> status.group().equals(GroupId.GLOBAL_METADATA) && !status.recovering());
  }

  private void requireMultiSiteDurability() {
    leaderSite
        .getClient()
        .callOnce(
            AdminServiceGrpc.getUpdateNamespaceMethod(),
            dev.anabranch.protocol.admin.UpdateNamespaceRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setSettings(
                    SettingsUpdate.newBuilder().setDurability(Durability.DURABILITY_MULTI_SITE))
                .build());
  }

  @Test
  void gracefulFailoverToASiteThatIsCatchingUpIsRefused() {
    SimulatedSite activeSite =
        scenario.getSites().stream()
            .filter(site -> !site.equals(leaderSite) && !site.equals(followerSite))
            .findFirst()
            .orElseThrow();
    activeSite.getClient().failOverGracefully();
    activeSite.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    // The logs arrive without lag, but the recovery gets no answer.
    scenario
        .getNetwork()
        .dropMatchingFrames(
            Route.matchBothWays(activeSite.getName(), followerSite.getName()),
            frame -> frame.substring(1).startsWith(MethodIds.FENCE_METHOD_ID));
    followerSite.cutPower();
    followerSite.startNodes();
    scenario.runFor(SETTLING_TIME);

    ApiException error =
        catchApiException(
            () ->
                leaderSite
                    .getClient()
                    .callOnce(
                        AdminServiceGrpc.getFailoverNamespaceMethod(),
                        scenario
                            .getRequests()
                            .createFailover(followerSite.getName(), /* isForced= */ false)));

    assertThat(error).hasMessageContaining("is catching up");
    sendSignal(activeSite, "later");
    finishScenario();
  }

  private static void setRetentionDays(SimulatedSite site, int dayCount) {
    site.getClient()
        .callOnce(
            WorkflowServiceGrpc.getUpdateNamespaceMethod(),
            UpdateNamespaceRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setConfig(
                    NamespaceConfig.newBuilder()
                        .setWorkflowExecutionRetentionTtl(Durations.fromDays(dayCount)))
                .build());
  }
}
