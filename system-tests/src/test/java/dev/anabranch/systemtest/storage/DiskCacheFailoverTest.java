package dev.anabranch.systemtest.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.server.partition.context.PartitionOptions;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.common.v1.Payload;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A branch switch replaces the events of a run whose history is in the disk cache. */
final class DiskCacheFailoverTest extends ThreeSiteFixture {
  private static final String OTHER_WORKFLOW_ID = "other";

  DiskCacheFailoverTest() {
    super(OPTIONS.withPartition(PartitionOptions.DEFAULTS.withCacheBytes(0)));
  }

  /** Both histories need a slot of 12 pages. */
  @Test
  void shorterHistoryOfTheWinningBranchReplacesTheWholeCopy() {
    startReplicatedWithWorker(AWAIT_RELEASE);
    east.getClient().startWorkflow(OTHER_WORKFLOW_ID, AWAIT_RELEASE);
    scenario.runFor(Duration.ofSeconds(5));
    NetworkFault hold = east.holdReplication();
    sendSignalWithPadding(east, 44_000);
    reloadFromDiskCache();

    central.getClient().failOverByForce();
    sendSignalWithPadding(central, 33_000);
    hold.heal();
    scenario.awaitReplication();
    reloadFromDiskCache();

    assertThat(east.getClient().getHistory(WORKFLOW_ID, ""))
        .isEqualTo(central.getClient().getHistory(WORKFLOW_ID, ""));
    assertThat(east.getCounterTotal("anabranch.partition.disk.cache.errors")).isZero();
  }

  /** The request ID is constant, so that the winning branch does not get the losing signal. */
  private void sendSignalWithPadding(SimulatedSite site, int paddingBytes) {
    Payload padding = TextPayloads.encodeText("x".repeat(paddingBytes)).getPayloads(0);
    var signal = scenario.getRequests().createSignal(WORKFLOW_ID, "padded").toBuilder();
    signal.setRequestId("request-padded").setInput(TextPayloads.encodeText("request-padded"));
    signal.getHeaderBuilder().putFields("padding", padding);
    site.getClient().sendSignal(signal.build());
  }

  private void reloadFromDiskCache() {
    scenario.runFor(Duration.ofSeconds(5));
    east.getClient().getHistory(WORKFLOW_ID, "");
    east.getClient().describeRun(OTHER_WORKFLOW_ID, "");
    scenario.runFor(Duration.ofSeconds(1));
    long hitCount = east.getCounterTotal("anabranch.partition.disk.cache.hits");
    east.getClient().describeRun(WORKFLOW_ID, "");
    assertThat(east.getCounterTotal("anabranch.partition.disk.cache.hits")).isEqualTo(hitCount + 1);
  }
}
