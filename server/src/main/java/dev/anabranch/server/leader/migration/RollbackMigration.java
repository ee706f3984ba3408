package dev.anabranch.server.leader.migration;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Function;

/** Adds the {@link ReportBackfill} of each rollback record, once per partition. */
public final class RollbackMigration {
  private static final int PAGE_SIZE = 256;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** Release 0.2.0 wrote an empty value, and indexed no dropped input. */
  private static final byte[] COMPLETION_VALUE = {1};

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final WorkflowStore store;

  /** {@code nextKey} is empty after the last page. */
  private static final class Page {
    final ReportBackfill backfill = new ReportBackfill();
    ByteString nextKey = ByteString.EMPTY;
    int rowCount;
    long byteCount;
  }

  public RollbackMigration(WorkflowStore store) {
    this.store = store;
  }

  public void start() {
    continueAfterRead(
        reader -> Arrays.equals(reader.get(getCompletionKey()), COMPLETION_VALUE),
        isComplete -> {
          if (!isComplete) {
            // The table's prefix alone is the key of the last sequence.
            migrateRecordsFrom(KeyBuilder.getSuccessor(PartitionTable.ROLLBACK.startKey().build()));
          }
        });
  }

  private static Page readPage(GroupReader reader, byte[] startKey) {
    Page page = new Page();
    reader.scan(
        startKey,
        PartitionTable.ROLLBACK.startKey().buildPrefixEnd(),
        (rowKey, value) -> {
          RollbackRecord record = StoredRows.parseRow(RollbackRecord.parser(), value);
          WorkflowKey key = ReportBackfill.getWorkflowKey(rowKey, record);
          page.backfill.addRecord(new WorkflowRows(reader, key), rowKey, record);
          page.byteCount += value.length;
          if (++page.rowCount >= PAGE_SIZE || page.byteCount >= MAX_PAGE_BYTES) {
            page.nextKey = ByteString.copyFrom(KeyBuilder.getSuccessor(rowKey));
          }
          return page.nextKey.isEmpty();
        });
    return page;
  }

  private void migrateRecordsFrom(byte[] startKey) {
    continueAfterRead(
        reader -> readPage(reader, startKey),
        page -> {
          page.backfill.writeRows(store.getSession());
          if (page.nextKey.isEmpty()) {
            store.getSession().put(getCompletionKey(), COMPLETION_VALUE);
          } else {
            migrateRecordsFrom(page.nextKey.toByteArray());
          }
        });
  }

  private <T> void continueAfterRead(Function<GroupReader, T> query, Consumer<T> action) {
    Futures.handleOrHalt(
        store.getContext().getRuntime(),
        store.getSession().awaitCommit().thenCompose(_ -> store.getSession().readBulk(query)),
        action,
        failure -> {
          Failures.reportFailure(PartitionTable.ROLLBACK, failure);
          store.getSession().getLoop().schedule(RETRY_DELAY, this::start);
        });
  }

  private static byte[] getCompletionKey() {
    return PartitionTable.REPETITION_RISK.startKey().build();
  }
}
