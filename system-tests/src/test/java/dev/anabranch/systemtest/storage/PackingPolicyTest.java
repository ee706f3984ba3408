package dev.anabranch.systemtest.storage;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.common.v1.Payload;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Which histories are packed with the default options. */
final class PackingPolicyTest extends ThreeSiteFixture {
  private static final int SIGNAL_BYTES = 10 << 10;

  @Test
  void runThatAwaitsATaskIsPackedAt128KibibytesAndThenAfterEach32() {
    startReplicated(AWAIT_RELEASE);

    sendSignals(11);
    assertPackedSignalCount(0);
    sendSignals(3);
    assertPackedSignalCount(14);
    sendSignals(2);
    assertPackedSignalCount(14);
    sendSignals(2);
    assertPackedSignalCount(18);

    assertThat(getEvents(west, EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED)).hasSize(18);
  }

  @Test
  void busyRunIsPackedOnlyAfterAWakeUpFromTheStore() {
    startReplicatedWithWorker(AWAIT_RELEASE);

    sendSignals(20);
    assertPackedSignalCount(0);

    east.cutPower();
    east.startNodes();
    scenario.runFor(Duration.ofSeconds(30));
    sendSignals(1);

    assertThat(countPackedSignals(east)).isGreaterThanOrEqualTo(21);
    finishScenario();
  }

  /** Each commit of a packing makes every replica rewrite the rest of the extent. */
  @Test
  void backlogOfSeveralBlocksIsPackedInOneCommit() {
    startReplicated(AWAIT_RELEASE);
    sendSignalsWithoutWaiting(60);

    scenario.getScheduler().runUntil("the first packing", () -> countPackedSignals(east) > 0);

    assertThat(countPackedSignals(east)).isGreaterThanOrEqualTo(60);
    assertThat(getEvents(east, EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED)).hasSize(60);
  }

  private void sendSignals(int signalCount) {
    sendSignalsWithoutWaiting(signalCount);
    scenario.runFor(Duration.ofSeconds(5));
  }

  private void sendSignalsWithoutWaiting(int signalCount) {
    var padding = Payload.newBuilder().setData(ByteString.copyFrom(new byte[SIGNAL_BYTES])).build();
    for (int index = 0; index < signalCount; index++) {
      var signal = scenario.getRequests().createSignal(WORKFLOW_ID, "padded").toBuilder();
      signal.getHeaderBuilder().putFields("padding", padding);
      east.getClient().sendSignal(signal.build());
      scenario.runFor(Duration.ofMillis(200));
    }
  }

  private void assertPackedSignalCount(int expectedCount) {
    for (SimulatedSite site : scenario.getSites()) {
      assertThat(countPackedSignals(site)).isEqualTo(expectedCount);
    }
  }

  /** Rounds down, because the signals' transitions are slightly larger than their padding. */
  private static int countPackedSignals(SimulatedSite site) {
    return (int) (site.getCounterTotal("anabranch.partition.packed.bytes") / SIGNAL_BYTES);
  }
}
