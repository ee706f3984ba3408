package dev.anabranch.systemtest.sites;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The voters of a retired site count on both sides of a cut, so the lease stays exclusive. */
class RetiredVoterLeaseTest extends ThreeSiteFixture {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(30);

  RetiredVoterLeaseTest() {
    super(OPTIONS.withNodesPerSite(3).withAutomaticFailover(true));
  }

  @ParameterizedTest
  @ValueSource(strings = {"east", "central"})
  void onlyTheSiteThatReachesTheRetiredVotersHasALease(String isolatedSiteName) {
    startReplicated(AWAIT_RELEASE);
    scenario.runFor(SETTLING_TIME);
    west.killNodes();
    scenario.runFor(SETTLING_TIME);
    east.getClient()
        .call(
            AdminServiceGrpc.getRetireSiteMethod(),
            RetireSiteRequest.newBuilder().setSite("west").build());
    west.startNodes();
    scenario.runFor(SETTLING_TIME);

    scenario.getNetwork().cutRoutes(Route.matchSite(isolatedSiteName));
    scenario.runFor(SETTLING_TIME);

    assertThat(List.of(east, central))
        .filteredOn(
            site -> site.getClient().describeNamespace().getLease().getRemainingMillis() > 0)
        .map(SimulatedSite::getName)
        .singleElement()
        .isNotEqualTo(isolatedSiteName);
    assertThat(
            scenario
                .getSite(isolatedSiteName)
                .getClient()
                .describeNamespace()
                .getWritablePartitionCount())
        .isZero();
  }
}
