package dev.anabranch.systemtest.backup;

import static dev.anabranch.systemtest.backup.RestoreFoundingTest.tryRetireSite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** After a restore of all sites, the operator retires those that will not return. */
final class RetirementAfterRestoreTest {
  private static final ScenarioOptions THREE_SITES = ScenarioOptions.DEFAULT.withPartitionCount(3);
  private static final Duration RESTORE_DURATION = Duration.ofSeconds(30);

  @Test
  @ExpectedToFail(
      value = "A namespace whose sites all stay down blocks their retirement",
      withExceptions = AssertionError.class)
  void lostSitesAreRetiredAlthoughANamespaceHasNoOther(@TempDir Path directory) throws IOException {
    Scenario scenario = Scenario.start(THREE_SITES);
    SimulatedSite east = scenario.getSite("east");
    east.getClient()
        .call(
            AdminServiceGrpc.getCreateNamespaceMethod(),
            CreateNamespaceRequest.newBuilder()
                .setNamespace("regional")
                .setActiveSite("central")
                .addAllSites(List.of("central", "west"))
                .build());
    scenario.runFor(Duration.ofSeconds(10));
    var backup = new SimulatedBackup(directory);
    backup.downloadFiles(east.getClient(), SimulatedBackup.openBackup(east.getClient()));
    scenario.loseAllSites();
    backup.restoreSite(east, THREE_SITES, true);
    scenario.runFor(RESTORE_DURATION);

    for (String site : List.of("west", "central")) {
      // The first attempt starts the wait for the site's lease.
      boolean isRetired = tryRetireSite(east, site);
      scenario.runFor(RESTORE_DURATION.multipliedBy(3));
      assertThat(isRetired || tryRetireSite(east, site)).as("retirement of %s", site).isTrue();
    }
  }
}
