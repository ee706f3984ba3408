package dev.anabranch.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The final check of the archive, when the site that it reads from is a standby. */
class ArchiveFaultsTest {
  private static final String WORKFLOW_ID = "shipment";

  private final Scenario scenario =
      Scenario.start(
          ScenarioOptions.DEFAULT
              .withNodesPerSite(1)
              .withPartitionCount(1)
              .withSettings(SettingsUpdate.newBuilder().setRetention(Durations.fromSeconds(1)))
              .withConfigValue("archive.interval", "1s"));
  private final SimulatedSite east = scenario.getSite("east");
  private final SimulatedSite west = scenario.getSite("west");
  private final ArchiveFaults faults = new ArchiveFaults(scenario, new Coverage());

  @Test
  void staleCopyAtAStandbyIsNotTakenForTheArchivedRun() {
    String runId = startRunAtWest();
    NetworkFault hold =
        scenario
            .getNetwork()
            .holdFrames(
                Route.matchReplication().and(route -> route.target().site().equals("east")));
    west.getClient().terminateWorkflow(WORKFLOW_ID);
    scenario.getScheduler().schedule(Duration.ofSeconds(20), hold::heal);

    faults.finish();

    assertThat(scenario.getLedger().getTrees())
        .singleElement()
        .satisfies(tree -> assertThat(tree.getWinningTip().getDeletedRunIds()).contains(runId));
  }

  @Test
  void expiredRunThatTheArchiveLacksFailsTheCheck() {
    startRunAtWest();
    west.getClient().terminateWorkflow(WORKFLOW_ID);
    scenario.runFor(Duration.ofSeconds(15));
    scenario.getObjectStore().getObjects().keySet().removeIf(url -> url.contains("/batches/"));

    assertThatThrownBy(faults::finish).hasMessageContaining("for the expired run");
  }

  private String startRunAtWest() {
    east.getClient()
        .call(
            AdminServiceGrpc.getUpdateNamespaceMethod(),
            UpdateNamespaceRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setSettings(SettingsUpdate.newBuilder().setArchiveUrl("s3://bucket/archive"))
                .build());
    west.getClient().failOverGracefully();
    String runId = west.getClient().startWorkflow(WORKFLOW_ID, new Step.AwaitSignal("release"));
    scenario.awaitReplication();
    return runId;
  }
}
