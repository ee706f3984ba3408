package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.replication.PeerLag;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What {@code namespace describe} at the active site says of a standby. */
final class StandbyReachabilityTest extends ThreeSiteFixture {
  StandbyReachabilityTest() {
    super(OPTIONS.withNodesPerSite(3).withPartitionCount(16));
  }

  @Test
  void standbyStaysReachableWhileLeadersChange() {
    startReplicated(AWAIT_RELEASE);

    for (SimulatedNode node : List.of(east.getNodes().getLast(), west.getNodes().getLast())) {
      node.stopGracefully(() -> {});
      for (int index = 0; index < 200; index++) {
        assertThat(listUnreachableSites()).isEmpty();
        scenario.runFor(Duration.ofMillis(20));
      }
    }
  }

  @Test
  void standbyWithoutAQuorumIsUnreachable() {
    startReplicated(AWAIT_RELEASE);

    west.getNodes().subList(0, 2).forEach(node -> node.getMachine().killProcess());
    scenario.runFor(Duration.ofSeconds(15));

    assertThat(listUnreachableSites()).containsExactly("west");
  }

  private List<String> listUnreachableSites() {
    return east.getClient().describeNamespace().getLagsList().stream()
        .filter(lag -> !lag.getReachable())
        .map(PeerLag::getSite)
        .toList();
  }
}
