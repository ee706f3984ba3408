package dev.anabranch.systemtest.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.ledger.WorkflowTree;
import io.temporal.api.common.v1.Header;
import io.temporal.api.common.v1.Payload;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reads at a standby of a run that is archived before the standby has received its start. */
class LaggingStandbyArchiveTest extends ArchiveFixture {
  private static final int SIGNAL_COUNT = 8;
  private static final int SIGNAL_BYTES = 512 << 10;

  private final NetworkFault eastHold;
  private final String runId;

  LaggingStandbyArchiveTest() {
    super(OPTIONS);
    setArchive(URL);
    scenario.runFor(ROUNDS);
    eastHold = holdReplication(east, west);
    holdReplication(central, west);
    runId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    sendLargeSignals();
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    scenario.waitUntil("the upload of the run", () -> readFeed().listRunIds().contains(runId));
  }

  @Test
  @ExpectedToFail(
      value = "A standby serves a run from the archive, and then its own incomplete copy",
      withExceptions = AssertionError.class)
  void laterDescriptionDoesNotEndBeforeAnEarlierOne() {
    long earlierLength = describeRun(west, runId).getHistoryLength();

    eastHold.heal();
    WorkflowTree tree = scenario.getLedger().getTree(WORKFLOW_ID);
    scenario
        .getScheduler()
        .runUntil("the start of the run at west", () -> !tree.getTipsSince("west", 0).isEmpty());
    holdReplication(east, west);
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(describeRun(west, runId).getHistoryLength()).isGreaterThanOrEqualTo(earlierLength);
  }

  @Test
  void lastSiteReadsAnArchivedRunThatItHasNotReceived() {
    var events = east.getClient().getHistory(WORKFLOW_ID, runId);
    east.killNodes();
    central.killNodes();
    scenario.runFor(ROUNDS);

    assertThat(describeRun(west, runId).getHistoryLength()).isEqualTo(events.size());
    assertThat(west.getClient().getHistory(WORKFLOW_ID, runId)).isEqualTo(events);
  }

  /** The headers exceed the send window, so the start and the close replicate separately. */
  private void sendLargeSignals() {
    Random random = new Random(1);
    byte[] data = new byte[SIGNAL_BYTES];
    for (int index = 0; index < SIGNAL_COUNT; index++) {
      random.nextBytes(data);
      Payload padding = Payload.newBuilder().setData(ByteString.copyFrom(data)).build();
      east.getClient()
          .sendSignal(
              scenario.getRequests().createSignal(WORKFLOW_ID, "document").toBuilder()
                  .setHeader(Header.newBuilder().putFields("padding", padding))
                  .build());
    }
  }
}
