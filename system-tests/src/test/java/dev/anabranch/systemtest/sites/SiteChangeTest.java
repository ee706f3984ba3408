package dev.anabranch.systemtest.sites;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.admin.DeclareSitesLostRequest;
import dev.anabranch.protocol.namespace.Durability;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateNamespaceRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites are added to and removed from an existing namespace. */
class SiteChangeTest {
  private static final String NAMESPACE = "freight";
  private static final String WORKFLOW_ID = "shipment";
  private static final List<String> SITES = List.of("east", "central", "west", "north");
  private static final Duration SEVERAL_EXCHANGES = Duration.ofSeconds(10);
  private static final Duration SEVERAL_TRIMS = Duration.ofSeconds(70);

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withNodesPerSite(1)
              .withSites(SITES)
              .withConfigValue("reconciliation.tombstone-retention", "1m"));
  private final ScenarioClient east = scenario.createClient("east", NAMESPACE);
  private final ScenarioClient central = scenario.createClient("central", NAMESPACE);
  private final ScenarioClient west = scenario.createClient("west", NAMESPACE);
  private final ScenarioClient north = scenario.createClient("north", NAMESPACE);

  @Test
  void promotedNamespaceSurvivesTheLossOfItsFirstSite() {
    createNamespace("east");
    east.signalWorkflow(WORKFLOW_ID, "departed");

    east.call(
        WorkflowServiceGrpc.getUpdateNamespaceMethod(),
        UpdateNamespaceRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setPromoteNamespace(true)
            .build());
    awaitSites("east", "central", "west", "north");
    scenario.getSite("east").killNodes();
    north.failOverByForce();
    north.signalWorkflow(WORKFLOW_ID, "arrived");

    assertThat(countSignals(north)).isEqualTo(2);
    scenario.finish();
  }

  @Test
  void replicatedNamespaceNeedsALeaseUntilItHasOneSiteAgain() {
    createNamespace(SettingsUpdate.newBuilder().setAutomaticFailover(false), "east");
    changeSites("east", "west");

    NetworkFault isolation = scenario.getSite("east").isolate();
    scenario.runFor(SEVERAL_EXCHANGES);
    assertFailure(this::signalOnce, "cannot confirm");
    isolation.heal();

    changeSites("east");
    scenario.getSite("east").isolate();
    scenario.runFor(SEVERAL_EXCHANGES);
    signalOnce();
    assertThat(countSignals(east)).isEqualTo(1);
  }

  @Test
  void activeSiteOfTwoRestartsWithoutItsDetachedStandby() {
    createNamespace("east", "west");
    scenario.getSite("west").cutPower();
    scenario.waitUntil(
        "the detachment of west", () -> getNamespace().getDetachment().getComplete());

    scenario.getSite("east").killNodes();
    scenario.getSite("east").startNodes();
    east.signalWorkflow(WORKFLOW_ID, "resumed");

    scenario.healFaults();
    scenario.waitUntil("the signal at west", () -> countSignals(west) == 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoredCopyFromBeforeAPromotionPermitsNoWrite(boolean hasRestoredOption) {
    createNamespace("east");
    SimulatedSite eastSite = scenario.getSite("east");
    List<VirtualDisk.Image> images = eastSite.copyDisks();
    changeSites("east", "central", "west", "north");
    east.signalWorkflow(WORKFLOW_ID, "shipped");
    scenario.runFor(SEVERAL_EXCHANGES);

    NetworkFault isolation = eastSite.isolate();
    eastSite.restoreDisks(images, hasRestoredOption);
    scenario.runFor(SEVERAL_EXCHANGES);

    assertFailure(this::signalOnce, "cannot confirm");
    assertFailure(this::signalOnce, "declare-lost");
    isolation.heal();
    scenario.runFor(SEVERAL_EXCHANGES);
    scenario.finish();
    assertThat(countSignals(east)).isEqualTo(1);
  }

  @Test
  void joiningSiteServesNothingAndItsChangeCanBeCancelled() {
    createNamespace("east");
    NetworkFault hold = scenario.getSite("east").holdReplication();
    requestSites("east", "west");
    scenario.runFor(SEVERAL_EXCHANGES);

    assertThat(getNamespace().getSiteChange().getJoiningSitesList()).containsExactly("west");
    assertFailure(west::failOverByForce, "still joining");
    assertFailure(() -> requestSites("east", "north"), "are changing to [east, west]");
    var count = CountWorkflowExecutionsRequest.newBuilder().setNamespace(NAMESPACE).build();
    ApiException error =
        ThreeSiteFixture.catchApiException(
            () -> west.callOnce(WorkflowServiceGrpc.getCountWorkflowExecutionsMethod(), count));
    assertThat(error.getCode()).isEqualTo(Code.UNAVAILABLE);
    scenario.getSite("east").killNodes();
    scenario.runFor(SEVERAL_TRIMS);
    scenario.getSite("east").startNodes();
    east.awaitActive();
    assertThat(getNamespace().getFailoversList())
        .extracting(FailoverRecord::getTargetSite)
        .containsOnly("east");

    changeSites("east");
    assertThat(getNamespace().getReplicated()).isFalse();
    hold.heal();
    finishAtAllSites();
  }

  @Test
  void additionWaitsUntilEverySiteHasWhatThePreviousMajorityConfirmed() {
    createNamespace("east", "central", "west");
    NetworkFault hold = holdReplicationTo("west");
    east.signalWorkflow(WORKFLOW_ID, "departed");
    requestSites("east", "central", "west", "north");
    scenario.runFor(SEVERAL_TRIMS);
    assertThat(getNamespace().hasSiteChange()).isTrue();

    hold.heal();
    finishAtAllSites();
  }

  @Test
  void leavingSiteAloneDoesNotConfirmAWrite() {
    createNamespace(
        SettingsUpdate.newBuilder().setDurability(Durability.DURABILITY_MULTI_SITE),
        "east",
        "central",
        "west");
    assertFailure(() -> requestSites("east"), "needs a second site");
    NetworkFault hold = holdReplicationTo("west");
    signalOnce();
    requestSites("east", "west");
    scenario.runFor(SEVERAL_EXCHANGES);

    assertThat(ThreeSiteFixture.catchApiException(this::signalOnce).getCode())
        .isEqualTo(Code.UNAVAILABLE);
    assertThat(getNamespace().hasSiteChange()).isTrue();

    hold.heal();
    awaitSites("east", "west");
    signalOnce();
    long expectedCount = countSignals(east);
    scenario.getSite("east").killNodes();
    west.failOverByForce();
    assertThat(countSignals(west)).isEqualTo(expectedCount);
    finishAtAllSites();
  }

  @Test
  void leavingSiteHandsOverItsStrandedTail() {
    createNamespace("east", "central", "west");
    NetworkFault hold = scenario.getSite("east").holdReplication();
    east.signalWorkflow(WORKFLOW_ID, "stranded");
    west.failOverByForce();
    west.signalWorkflow(WORKFLOW_ID, "later");
    requestSites("central", "west");
    scenario.runFor(SEVERAL_EXCHANGES);
    assertThat(getNamespace().getSiteChange().getLeavingSitesList()).containsExactly("east");

    hold.heal();
    awaitSites("central", "west");

    scenario.waitUntil("re-injection", () -> countSignals(central) == 2);
    assertFailure(() -> countSignals(east), "is not stored at site east");
    finishAtAllSites();
  }

  @Test
  void declarationAtALeavingSiteExcludesTheNamespace() {
    createNamespace("east", "central", "west");
    NetworkFault hold = holdReplicationTo("central");
    east.signalWorkflow(WORKFLOW_ID, "departed");
    requestSites("east", "central");
    scenario.runFor(SEVERAL_EXCHANGES);
    scenario.getSite("west").isolate();
    hold.heal();
    awaitSites("east", "central");
    scenario.runFor(SEVERAL_EXCHANGES);

    west.callOnce(
        AdminServiceGrpc.getDeclareSitesLostMethod(),
        DeclareSitesLostRequest.newBuilder()
            .addAllLostSites(List.of("east", "central", "north"))
            .setConfirmed(true)
            .build());
    scenario.runFor(SEVERAL_EXCHANGES);

    assertThat(west.describeNamespace().getWritablePartitionCount()).isZero();
    scenario.healFaults();
    scenario.runFor(SEVERAL_EXCHANGES);
    finishAtAllSites();
    signalOnce();
  }

  @Test
  void failoverToALeavingSiteCancelsItsRemoval() {
    createNamespace("east", "central", "west");
    scenario.getSite("central").killNodes();
    scenario.runFor(SEVERAL_EXCHANGES);
    requestSites("east", "central");

    west.failOverGracefully();

    awaitSites("east", "central", "west");
    finishAtAllSites();
  }

  @Test
  void removedSiteReceivesNothingAndCatchesUpWhenItIsAddedAgain() {
    createNamespace("east", "west");
    changeSites("east");
    east.signalWorkflow(WORKFLOW_ID, "departed");
    scenario.runFor(SEVERAL_TRIMS);
    assertThat(scenario.getLedger().getTree(WORKFLOW_ID).getWinningTip().isStoredAt("west"))
        .isFalse();

    changeSites("east", "west");
    west.failOverGracefully();

    assertThat(countSignals(west)).isEqualTo(1);
    finishAtAllSites();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 300})
  void workflowThatWasDeletedDuringTheAbsenceOfASiteDoesNotReturn(int absenceSeconds) {
    createNamespace("east", "west");
    changeSites("east");
    east.call(
        WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
        DeleteWorkflowExecutionRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setWorkflowExecution(RequestFactory.createExecution(WORKFLOW_ID, ""))
            .build());
    scenario.runFor(Duration.ofSeconds(absenceSeconds));

    changeSites("east", "west");
    west.failOverGracefully();
    scenario.runFor(SEVERAL_EXCHANGES);

    assertThat(east.listRuns()).isEmpty();
    assertThat(west.listRuns()).isEmpty();
  }

  @Test
  void refusesInvalidSiteLists() {
    createNamespace("east", "west");

    assertFailure(() -> requestSites("west"), "Fail it over before");
    assertFailure(() -> requestSites("east", "north"), "cannot both add [north] and remove [west]");
    assertFailure(() -> requestSites("east", "south"), "Unknown site 'south'");
    assertThat(getNamespace().hasSiteChange()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void randomChangesKeepEverySignalThroughRestartsAndFailovers(int seed) {
    createNamespace("east");
    Random random = new Random(seed);
    Set<String> sites = new TreeSet<>(Set.of("east"));
    String activeSite = "east";
    int roundCount = 10;
    for (int round = 0; round < roundCount; round++) {
      String changedSite = SITES.get(random.nextInt(SITES.size()));
      if (!sites.add(changedSite) && !changedSite.equals(activeSite)) {
        sites.remove(changedSite);
      }
      String[] targetSites = sites.toArray(String[]::new);
      scenario.getSite(activeSite).holdReplication();
      requestSites(targetSites);
      scenario.createClient(activeSite, NAMESPACE).signalWorkflow(WORKFLOW_ID, "moved");
      scenario.getNetwork().healAll();
      scenario.runFor(Duration.ofMillis(random.nextInt(2_000)));
      scenario.getSites().get(random.nextInt(SITES.size())).cutPower();
      scenario.runFor(Duration.ofSeconds(1));
      scenario.healFaults();
      awaitSites(targetSites);
      scenario.runFor(SEVERAL_EXCHANGES);
      activeSite = targetSites[random.nextInt(targetSites.length)];
      scenario.createClient(activeSite, NAMESPACE).failOverByForce();
    }

    finishAtAllSites();
    assertThat(countSignals(north)).isEqualTo(roundCount);
  }

  private void createNamespace(String... sites) {
    createNamespace(SettingsUpdate.newBuilder(), sites);
  }

  private void createNamespace(SettingsUpdate.Builder settings, String... sites) {
    scenario.expectSettings(NAMESPACE, settings.build());
    east.call(
        AdminServiceGrpc.getCreateNamespaceMethod(),
        CreateNamespaceRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .addAllSites(List.of(sites))
            .setSettings(settings)
            .build());
    east.startWorkflow(WORKFLOW_ID, ThreeSiteFixture.AWAIT_RELEASE);
    scenario.runFor(SEVERAL_EXCHANGES);
  }

  private void requestSites(String... sites) {
    var request = UpdateNamespaceRequest.newBuilder().setNamespace(NAMESPACE);
    for (String site : sites) {
      request.getReplicationConfigBuilder().addClustersBuilder().setClusterName(site);
    }
    east.call(WorkflowServiceGrpc.getUpdateNamespaceMethod(), request.build());
  }

  private void awaitSites(String... sites) {
    scenario.waitUntil("the end of the site change", () -> !getNamespace().hasSiteChange());
    assertThat(getNamespace().getSitesList()).containsExactlyInAnyOrder(sites);
  }

  private void changeSites(String... sites) {
    requestSites(sites);
    awaitSites(sites);
  }

  /** The final check of the invariants compares all sites. */
  private void finishAtAllSites() {
    scenario.healFaults();
    changeSites(SITES.toArray(String[]::new));
    scenario.finish();
  }

  private NamespaceRecord getNamespace() {
    return east.describeNamespace().getNamespace();
  }

  private void signalOnce() {
    east.callOnce(
        WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(),
        scenario.getContext(NAMESPACE).requests().createSignal(WORKFLOW_ID, "probe"));
  }

  private static long countSignals(ScenarioClient client) {
    return client.getHistory(WORKFLOW_ID, "").stream()
        .filter(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .count();
  }

  private NetworkFault holdReplicationTo(String site) {
    return scenario
        .getNetwork()
        .holdFrames(Route.matchReplication().and(route -> route.target().site().equals(site)));
  }

  private static void assertFailure(Runnable call, String expectedMessage) {
    assertThat(ThreeSiteFixture.catchApiException(call)).hasMessageContaining(expectedMessage);
  }
}
