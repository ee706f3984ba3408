package dev.anabranch.tools.simulation.scenario.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DeclareSitesLostRequest;
import dev.anabranch.tools.simulation.scenario.Scenario;
import dev.anabranch.tools.simulation.scenario.SimulatedBackup;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import io.temporal.api.workflowservice.v1.UpdateNamespaceRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a restore of all sites, central's backup brings the versions of west's declarations. */
class HigherBackupVersionTest extends ThreeSiteFixture {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(60);

  @TempDir private Path directory;

  @Test
  void writesContinueAfterALowerVersionOfARemovedSite() throws IOException {
    verifyWritesContinue(/* declarationCount= */ 1);
  }

  @Test
  void writesContinueAfterAHigherVersionOfARemovedSite() throws IOException {
    verifyWritesContinue(/* declarationCount= */ 2);
  }

  private void verifyWritesContinue(int declarationCount) throws IOException {
    startReplicated(AWAIT_RELEASE);
    SimulatedBackup eastBackup = createBackup(east);
    scenario.expectLossOfConfirmedHistory();
    for (int index = 0; index < declarationCount; index++) {
      scenario.getSites().forEach(SimulatedSite::killNodes);
      west.startNodes();
      scenario.runFor(SETTLING_TIME);
      west.getClient()
          .call(
              AdminServiceGrpc.getDeclareSitesLostMethod(),
              DeclareSitesLostRequest.newBuilder()
                  .addLostSites("east")
                  .addLostSites("central")
                  .setConfirmed(true)
                  .build());
      west.getClient().awaitActive();
    }
    scenario.healFaults();
    scenario.runFor(SETTLING_TIME);
    SimulatedBackup centralBackup = createBackup(central);
    scenario.loseAllSites();
    scenario.expectLossOfUnsavedHistory();
    eastBackup.restoreSite(east, OPTIONS, true);
    scenario.healFaults();
    scenario.runFor(SETTLING_TIME);
    east.getClient().failOverGracefully();
    var request = UpdateNamespaceRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    request.getReplicationConfigBuilder().addClustersBuilder().setClusterName("east");
    request.getReplicationConfigBuilder().addClustersBuilder().setClusterName("central");
    east.getClient().call(WorkflowServiceGrpc.getUpdateNamespaceMethod(), request.build());
    scenario.runFor(SETTLING_TIME);

    central.expectSecondFounding();
    centralBackup.restoreSite(central, OPTIONS, false);
    scenario.runFor(SETTLING_TIME);

    SimulatedSite activeSite =
        scenario.getSite(east.getClient().describeNamespace().getNamespace().getActiveSite());
    String signal = sendSignal(activeSite, "restored");
    scenario.runFor(SETTLING_TIME);
    assertThat(getSignals(central)).containsExactly(signal);
  }

  private SimulatedBackup createBackup(SimulatedSite site) throws IOException {
    var backup = new SimulatedBackup(Files.createDirectory(directory.resolve(site.getName())));
    backup.downloadFiles(site.getClient(), SimulatedBackup.openBackup(site.getClient()));
    return backup;
  }
}
