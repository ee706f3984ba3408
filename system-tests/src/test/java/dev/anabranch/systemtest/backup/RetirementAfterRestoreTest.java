package dev.anabranch.systemtest.backup;

import static dev.anabranch.systemtest.backup.RestoreFoundingTest.tryRetireSite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.admin.DescribeNamespaceRequest;
import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After a restore of all sites, the operator retires those that will not return. */
final class RetirementAfterRestoreTest {
  private static final ScenarioOptions THREE_SITES = ScenarioOptions.DEFAULT.withPartitionCount(3);
  private static final Duration RESTORE_DURATION = Duration.ofSeconds(30);

  @ParameterizedTest
  @CsvSource({"west, central", "central, west"})
  void lostSitesAreRetiredAlthoughANamespaceHasNoOther(
      String firstSite, String secondSite, @TempDir Path directory) throws IOException {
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
    scenario.expectLossOfConfirmedHistory();
    scenario.loseAllSites();
    backup.restoreSite(east, THREE_SITES, true);
    scenario.runFor(RESTORE_DURATION);

    // The global group is founded only after the first attempt for each site.
    List.of(firstSite, secondSite).forEach(site -> tryRetireSite(east, site));
    scenario.runFor(RESTORE_DURATION.multipliedBy(3));
    assertThat(List.of(firstSite, secondSite)).allMatch(site -> tryRetireSite(east, site));

    east.getClient().awaitActive();
    assertThat(east.getClient().startWorkflow("after")).isNotEmpty();
    for (String site : List.of("west", "central")) {
      scenario.getSite(site).startNodes();
      scenario.getSite(site).initSite();
    }
    scenario.runFor(RESTORE_DURATION.multipliedBy(2));
    var request = DescribeNamespaceRequest.newBuilder().setNamespace("regional").build();
    assertThat(List.of("west", "central"))
        .map(site -> scenario.getSite(site).getClient())
        .map(client -> client.call(AdminServiceGrpc.getDescribeNamespaceMethod(), request))
        .map(DescribeNamespaceResponse::getWritablePartitionCount)
        .containsExactlyInAnyOrder(0, 3);
  }
}
