package dev.anabranch.server.reconciliation;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.store.Failures;
import dev.anabranch.server.store.PartitionTable;
import dev.anabranch.server.store.RepetitionRisk;
import dev.anabranch.server.store.WorkflowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Indexes, once per partition, the rollback records that release 0.1.0 stored without a risk row.
 */
final class RiskBackfill {
  private static final int PAGE_SIZE = 256;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final WorkflowStore store;

  /** {@code nextKey} is empty after the last page. */
  private record Page(List<RepetitionRisk> risks, ByteString nextKey) {}

  RiskBackfill(WorkflowStore store) {
    this.store = store;
  }

  void start() {
    continueAfterRead(
        reader -> reader.get(getCompletionKey()) != null,
        isComplete -> {
          if (!isComplete) {
            // The table's prefix alone is the key of the last sequence.
            indexRecordsFrom(KeyBuilder.getSuccessor(PartitionTable.ROLLBACK.startKey().build()));
          }
        });
  }

  private static Page readPage(KeyValueReader reader, byte[] startKey) {
    List<RepetitionRisk> risks = new ArrayList<>();
    List<byte[]> rowKeys = new ArrayList<>();
    reader.scan(
        startKey,
        PartitionTable.ROLLBACK.startKey().buildPrefixEnd(),
        (rowKey, value) -> {
          RollbackRecord record = StoredRows.parseRow(RollbackRecord.parser(), value);
          if (!record.hasAttemptCount()) {
            risks.add(createRisk(rowKey, record));
          }
          rowKeys.add(rowKey);
          return rowKeys.size() < PAGE_SIZE;
        });
    boolean isLast = rowKeys.size() < PAGE_SIZE;
    return new Page(
        risks,
        isLast
            ? ByteString.EMPTY
            : ByteString.copyFrom(KeyBuilder.getSuccessor(rowKeys.getLast())));
  }

  private void indexRecordsFrom(byte[] startKey) {
    continueAfterRead(
        reader -> readPage(reader, startKey),
        page -> {
          page.risks().forEach(risk -> risk.writeRow(store.getSession()));
          if (page.nextKey().isEmpty()) {
            store.getSession().put(getCompletionKey(), new byte[0]);
          } else {
            indexRecordsFrom(page.nextKey().toByteArray());
          }
        });
  }

  private <T> void continueAfterRead(Function<KeyValueReader, T> query, Consumer<T> action) {
    Futures.handleOrHalt(
        store.getContext().getRuntime(),
        store.getSession().awaitCommit().thenCompose(_ -> store.getSession().readBulk(query)),
        action,
        failure -> {
          Failures.reportFailure(PartitionTable.ROLLBACK, failure);
          store.getSession().getLoop().schedule(RETRY_DELAY, this::start);
        });
  }

  private static RepetitionRisk createRisk(byte[] rowKey, RollbackRecord record) {
    KeyParser parser = new KeyParser(rowKey);
    parser.readByte();
    return new RepetitionRisk(
        new WorkflowKey(parser.readString(), record.getWorkflowId()),
        RepetitionRisk.Cause.ROLLBACK,
        Timestamps.toMillis(record.getRecordTime()));
  }

  private static byte[] getCompletionKey() {
    return PartitionTable.REPETITION_RISK.startKey().build();
  }
}
