package dev.anabranch.systemtest.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.client.HistoryPages;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.systemtest.fixture.MemoryFixture;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** History pages whose responses need a reservation of memory. */
final class LargePageReadTest extends MemoryFixture {
  private static final String WORKFLOW_ID = "shipment";

  private final WorkflowExecution run = startWorkflow(createStart(WORKFLOW_ID, 1));

  LargePageReadTest() {
    super(ONE_NODE);
  }

  @Test
  void laterPagesOfOneSizeAreReadOnce() {
    IntStream.range(0, 40).forEach(_ -> sendSignal(50_000));
    int[] rowCount = {0};
    east.getNodes()
        .getFirst()
        .getMachine()
        .getDisk()
        .setScanListener(
            key -> rowCount[0] += PartitionRows.isInTable(key, PartitionTable.TRANSITION) ? 1 : 0);

    assertThat(readEvents()).hasSize(42);

    // Each page also reads the last row of the previous one.
    assertThat(rowCount[0]).isBetween(40, 70);
  }

  @Test
  void pageThatExceedsItsEstimateIsComplete() {
    IntStream.rangeClosed(1, 14).forEach(index -> sendSignal(index * 30_000));

    assertThat(readEvents()).hasSize(16).isEqualTo(east.getClient().getHistory(WORKFLOW_ID, ""));
  }

  private void sendSignal(int paddingBytes) {
    var signal = requests.createSignal(WORKFLOW_ID, "padded").toBuilder();
    signal
        .getHeaderBuilder()
        .putFields("padding", TextPayloads.encodeText("x".repeat(paddingBytes)).getPayloads(0));
    east.getClient().sendSignal(signal.build());
  }

  private List<HistoryEvent> readEvents() {
    var request = requests.createHistoryRequest(run).toBuilder().setMaximumPageSize(4).build();
    return scenario
        .getScheduler()
        .awaitResult(HistoryPages.readEvents(east.getClient().getChannel(), request));
  }
}
