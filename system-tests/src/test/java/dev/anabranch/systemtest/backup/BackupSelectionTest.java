package dev.anabranch.systemtest.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.rpc.Code;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore of all sites takes each namespace from the one backup with its newest rows. */
final class BackupSelectionTest {
  private static final ScenarioOptions OPTIONS =
      ScenarioOptions.DEFAULT.withPartitionCount(2).withAutomaticFailover(true);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(40);
  private static final Step AWAIT_ARRIVAL = new Step.AwaitSignal("arrived");

  private final Scenario scenario = Scenario.start(OPTIONS);
  private final SimulatedSite east = scenario.getSite("east");
  private final SimulatedSite west = scenario.getSite("west");
  @TempDir private Path directory;

  @Test
  void eachNamespaceComesFromItsOwnNewestBackup() throws IOException {
    scenario.createNamespace("billing", "west", SettingsUpdate.getDefaultInstance());
    west.getClient()
        .call(
            AdminServiceGrpc.getCreateNamespaceMethod(),
            CreateNamespaceRequest.newBuilder()
                .setNamespace("local")
                .setActiveSite("west")
                .addSites("west")
                .build());
    scenario.runFor(SETTLING_TIME);
    cutReplication();

    east.getClient().startWorkflow("shipment", AWAIT_ARRIVAL);
    scenario.createClient("west", "billing").startWorkflow("invoice", AWAIT_ARRIVAL);
    scenario.createClient("west", "local").startWorkflow("report", AWAIT_ARRIVAL);

    restoreAllSites(createBackup(east), createBackup(west));

    assertThat(getRecord(Scenario.NAMESPACE).getExcludedSitesList()).containsExactly("west");
    assertThat(getRecord("billing").getExcludedSitesList()).containsExactly("east");
    verifyWorkflowsAfterDrop(Scenario.NAMESPACE, "shipment");
    verifyWorkflowsAfterDrop("billing", "invoice");
    assertThat(listWorkflowIds(west, "local")).containsExactly("report");
  }

  @Test
  void laterBackupOfALaggingStandbyIsNotTaken() throws IOException {
    scenario.runFor(SETTLING_TIME);
    cutReplication();
    east.getClient().startWorkflow("shipment", AWAIT_ARRIVAL);
    SimulatedBackup eastBackup = createBackup(east);
    scenario.runFor(SETTLING_TIME);

    restoreAllSites(eastBackup, createBackup(west));

    assertThat(getRecord(Scenario.NAMESPACE).getActiveSite()).isEqualTo("east");
    verifyWorkflowsAfterDrop(Scenario.NAMESPACE, "shipment");
  }

  @Test
  void laterVersionIsTakenInsteadOfALongerStrandedTail() throws IOException {
    scenario.runFor(SETTLING_TIME);
    cutReplication();
    for (int index = 0; index < 20; index++) {
      east.getClient().startWorkflow("stranded-" + index, AWAIT_ARRIVAL);
    }
    east.isolate();
    west.getClient().failOverByForce();
    west.getClient().startWorkflow("shipment", AWAIT_ARRIVAL);
    scenario.runFor(SETTLING_TIME);

    restoreAllSites(createBackup(east), createBackup(west));

    verifyWorkflowsAfterDrop(Scenario.NAMESPACE, "shipment");
  }

  @Test
  void singleSiteRestoredFromAnEarlierEpochHandsOverItsActiveNamespace() throws IOException {
    east.getClient().startWorkflow("shipment", AWAIT_ARRIVAL);
    scenario.runFor(SETTLING_TIME);
    SimulatedBackup eastBackup = createBackup(east);
    restoreAllSites(eastBackup, createBackup(west));
    east.getClient().startWorkflow("later", AWAIT_ARRIVAL);
    verifyWorkflowsAfterDrop(Scenario.NAMESPACE, "shipment", "later");

    east.expectSecondFounding();
    eastBackup.restoreSite(east, OPTIONS, /* areAllSitesLost= */ false);
    scenario.runFor(SETTLING_TIME);

    assertThat(getRecord(Scenario.NAMESPACE).getExcludedSitesList()).containsExactly("east");
    verifyWorkflowsAfterDrop(Scenario.NAMESPACE, "shipment", "later");
  }

  private void cutReplication() {
    scenario.getNetwork().cutRoutes(Route.matchClass(TrafficClass.REPLICATION));
  }

  private SimulatedBackup createBackup(SimulatedSite site) throws IOException {
    return SimulatedBackup.createBackup(site, directory.resolve(site.getName()));
  }

  /** Central starts empty. */
  private void restoreAllSites(SimulatedBackup eastBackup, SimulatedBackup westBackup)
      throws IOException {
    scenario.loseAllSites();
    scenario.getNetwork().healAll();
    scenario.runFor(Duration.ofSeconds(1));
    scenario.expectLossOfUnsavedHistory();
    eastBackup.restoreSite(east, OPTIONS, /* areAllSitesLost= */ true);
    westBackup.restoreSite(west, OPTIONS, /* areAllSitesLost= */ true);
    scenario.healFaults();
    scenario.runFor(SETTLING_TIME);
  }

  private void verifyWorkflowsAfterDrop(String namespace, String... expectedIds) {
    SimulatedBackup.dropExcludedRows(scenario.createClient("central", namespace));
    scenario.runFor(SETTLING_TIME);
    for (SimulatedSite site : scenario.getSites()) {
      assertThat(listWorkflowIds(site, namespace)).containsExactlyInAnyOrder(expectedIds);
    }
    ScenarioClient activeClient =
        scenario.createClient(getRecord(namespace).getActiveSite(), namespace);
    assertThatThrownBy(() -> activeClient.signalWorkflow("unknown", "arrived"))
        .isInstanceOfSatisfying(
            ApiException.class, error -> assertThat(error.getCode()).isEqualTo(Code.NOT_FOUND));
  }

  private NamespaceRecord getRecord(String namespace) {
    return scenario.createClient("central", namespace).describeNamespace().getNamespace();
  }

  private List<String> listWorkflowIds(SimulatedSite site, String namespace) {
    return scenario.createClient(site.getName(), namespace).listRuns().stream()
        .map(run -> run.getExecution().getWorkflowId())
        .toList();
  }
}
