package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DrainSiteRequest;
import dev.anabranch.protocol.admin.DrainSiteResponse;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Which site takes a namespace over: not a drained one, then one with workers, then a preferred
 * one.
 */
class SiteDrainTest {
  private final Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT.withPartitionCount(2));
  private final ScenarioClient client = scenario.createClient("central", Scenario.NAMESPACE);

  @ParameterizedTest
  @CsvSource({
    "west, , , west",
    "central, , , central",
    "central, west, , west",
    "west, central, , central",
    "west, west, west, central",
    "central, central, central, west"
  })
  void automaticFailoverChoosesItsTarget(
      String preferredSite,
      @Nullable String workerSite,
      @Nullable String drainedSite,
      String expectedSite) {
    preferSite(preferredSite);
    if (drainedSite != null) {
      drainSite(drainedSite, /* undrain= */ false);
    }
    scenario.runFor(Duration.ofSeconds(10));
    if (workerSite != null) {
      assertThat(new ManualWorker(scenario, workerSite, "worker").startActivityPoll()).isNotDone();
    }

    scenario.getSite("east").getNodes().forEach(node -> node.getMachine().killProcess());
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(client.describeNamespace().getNamespace().getActiveSite()).isEqualTo(expectedSite);
  }

  @Test
  void siteWithFullDisksIsNoTargetBesideAHealthyOne() {
    preferSite("west");
    scenario
        .getSite("west")
        .getNodes()
        .forEach(node -> node.getMachine().getDisk().setOnlyReserveFree(true));
    scenario.runFor(Duration.ofSeconds(15));

    ScenarioClient west = scenario.getSite("west").getClient();
    assertThatThrownBy(west::failOverGracefully).hasMessageContaining("are full");

    scenario.getSite("east").killNodes();
    scenario.runFor(Duration.ofSeconds(30));
    assertThat(client.describeNamespace().getNamespace().getActiveSite()).isEqualTo("central");
  }

  @Test
  void drainedSiteIsNoTargetUntilItIsUndrained() {
    preferSite("west");
    assertThat(drainSite("east", /* undrain= */ false).getNamespaces(0).getTargetSitesList())
        .containsExactly("west", "central");
    client.failOverGracefully();
    assertThat(drainSite("east", /* undrain= */ false).getNamespacesList()).isEmpty();
    assertThat(client.describeNamespace().getDrainedSitesList()).containsExactly("east");
    ScenarioClient east = scenario.createClient("east", Scenario.NAMESPACE);

    assertThatThrownBy(east::failOverGracefully).hasMessageContaining("is drained");
    assertThatThrownBy(east::failOverByForce).hasMessageContaining("is drained");

    drainSite("east", /* undrain= */ true);
    assertThat(east.failOverGracefully().getTargetSite()).isEqualTo("east");
  }

  @Test
  void lastSiteAndUnknownSitesAreRefused() {
    drainSite("west", /* undrain= */ false);
    drainSite("central", /* undrain= */ false);

    assertThatThrownBy(() -> drainSite("east", /* undrain= */ false))
        .hasMessageContaining("no other site");
    assertThatThrownBy(() -> drainSite("north", /* undrain= */ false))
        .hasMessageContaining("north");
    assertThatThrownBy(() -> preferSite("north")).hasMessageContaining("north");
  }

  private DrainSiteResponse drainSite(String site, boolean undrain) {
    return client.call(
        AdminServiceGrpc.getDrainSiteMethod(),
        DrainSiteRequest.newBuilder().setSite(site).setUndrain(undrain).build());
  }

  private void preferSite(String site) {
    var request = UpdateNamespaceRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    request
        .getSettingsBuilder()
        .setAutomaticFailover(true)
        .getPreferredSitesBuilder()
        .addNames(site);
    client.call(AdminServiceGrpc.getUpdateNamespaceMethod(), request.build());
  }
}
