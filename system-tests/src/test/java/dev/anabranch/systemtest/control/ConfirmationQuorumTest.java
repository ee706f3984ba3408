package dev.anabranch.systemtest.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rule R9 for namespaces that do not have three sites. */
class ConfirmationQuorumTest {
  private static final List<String> SITES = List.of("east", "central", "west", "north", "south");
  private static final Duration SEVERAL_EXCHANGES = Duration.ofSeconds(10);

  @ParameterizedTest
  @CsvSource({
    "1,1,true",
    "2,1,false",
    "2,2,true",
    "4,2,false",
    "4,3,true",
    "5,2,false",
    "5,3,true"
  })
  void confirmationNeedsAMajorityOfTheSites(int siteCount, int storingCount, boolean isConfirmed) {
    Scenario scenario = startScenario(siteCount);

    TransitionId id = storeStartAtFirstSites(scenario, storingCount);

    assertThat(ConfirmationCasesTest.isConfirmed(scenario.getSite("east"), id))
        .isEqualTo(isConfirmed);
    scenario.finish();
  }

  @ParameterizedTest
  @CsvSource({"4,1", "5,2"})
  void activationHasWhatTheSmallestMajorityConfirmed(int siteCount, int killedCount) {
    Scenario scenario = startScenario(siteCount);
    storeStartAtFirstSites(scenario, 3);
    scenario.getSites().subList(0, killedCount).forEach(SimulatedSite::killNodes);
    scenario.runFor(SEVERAL_EXCHANGES);
    ScenarioClient lastSite = scenario.getSites().getLast().getClient();

    lastSite.failOverByForce();

    assertThat(lastSite.listRuns()).hasSize(1);
    scenario.finish();
  }

  @Test
  void standbyOfATwoSiteNamespaceActivatesWithoutTheOtherSite() {
    Scenario scenario = startScenario(3);
    ScenarioClient east = scenario.createClient("east", "pair");
    east.call(
        AdminServiceGrpc.getCreateNamespaceMethod(),
        CreateNamespaceRequest.newBuilder()
            .setNamespace("pair")
            .addSites("east")
            .addSites("west")
            .build());
    east.startWorkflow("shipment", ThreeSiteFixture.AWAIT_RELEASE);
    scenario.awaitReplication(List.of("east", "west"));
    scenario.getSite("east").killNodes();
    ScenarioClient west = scenario.createClient("west", "pair");

    west.failOverByForce();

    assertThat(west.listRuns()).hasSize(1);
  }

  private static Scenario startScenario(int siteCount) {
    return Scenario.start(ThreeSiteFixture.OPTIONS.withSites(SITES.subList(0, siteCount)));
  }

  private static TransitionId storeStartAtFirstSites(Scenario scenario, int storingCount) {
    scenario
        .getNetwork()
        .holdFrames(
            Route.matchReplication()
                .and(route -> SITES.indexOf(route.target().site()) >= storingCount));
    scenario.getSite("east").getClient().startWorkflow("shipment", ThreeSiteFixture.AWAIT_RELEASE);
    scenario.runFor(SEVERAL_EXCHANGES);
    return scenario.getLedger().getTree("shipment").getWinningTip().getId();
  }
}
