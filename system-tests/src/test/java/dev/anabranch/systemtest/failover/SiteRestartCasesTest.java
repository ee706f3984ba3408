package dev.anabranch.systemtest.failover;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.rpc.Code;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads at a site whose nodes restart while it cannot reach the other sites. */
public class SiteRestartCasesTest extends ThreeSiteFixture {
  private static final Duration SEVERAL_LEASE_ROUNDS = Duration.ofSeconds(10);

  SiteRestartCasesTest() {
    super(ScenarioOptions.DEFAULT.withNodesPerSite(3));
  }

  @ParameterizedTest
  @ValueSource(strings = {"east", "west"})
  void siteWithOldCopiesOfAllDisksRefusesReadsUntilItHasCaughtUp(String siteName) {
    SimulatedSite site = scenario.getSite(siteName);
    startReplicated(AWAIT_RELEASE);
    scenario.runFor(SEVERAL_LEASE_ROUNDS);
    Map<SimulatedNode, VirtualDisk.Image> oldImages =
        Maps.toMap(site.getNodes(), node -> node.getMachine().getDisk().copyImage());
    sendSignal(east, "departed");
    scenario.runFor(SEVERAL_LEASE_ROUNDS);
    List<HistoryEvent> shownHistory = readHistory(site);

    site.cutPower();
    oldImages.forEach((node, image) -> node.getMachine().getDisk().restoreImage(image));
    NetworkFault isolation = site.isolate();
    site.startNodes();
    scenario.runFor(SEVERAL_LEASE_ROUNDS);

    assertReadsAreRefused(site.getClient());
    isolation.heal();
    assertThat(readHistory(site)).isEqualTo(shownHistory);
    finishScenario();
  }

  @Test
  void lastSiteServesReadsAfterEachNodeHasRestartedInTurn() {
    startReplicated(AWAIT_RELEASE);
    scenario.runFor(SEVERAL_LEASE_ROUNDS);
    List<HistoryEvent> shownHistory = readHistory(west);
    east.killNodes();
    central.killNodes();
    scenario.runFor(SEVERAL_LEASE_ROUNDS);

    for (SimulatedNode node : west.getNodes()) {
      node.getMachine().killProcess();
      node.start();
      scenario.runFor(SEVERAL_LEASE_ROUNDS);

      assertThat(readHistory(west)).isEqualTo(shownHistory);
    }
    finishScenario();
  }

  private static List<HistoryEvent> readHistory(SimulatedSite site) {
    return site.getClient().getHistory(WORKFLOW_ID, "");
  }

  public static void assertReadsAreRefused(ScenarioClient client) {
    List<Runnable> reads =
        List.of(
            () -> client.getHistory(WORKFLOW_ID, ""),
            () -> client.describeRun(WORKFLOW_ID, ""),
            client::listRuns);
    for (Runnable read : reads) {
      assertThat(catchApiException(read).getCode()).isEqualTo(Code.UNAVAILABLE);
    }
  }
}
