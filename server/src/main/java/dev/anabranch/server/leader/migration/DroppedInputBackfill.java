package dev.anabranch.server.leader.migration;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.multisite.reconciliation.ReportIndexer;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Indexes the inputs that release 0.1.0 dropped, once per partition. It scans the input
 * occurrences, which outlive rollback records, at the pace of background work.
 */
public final class DroppedInputBackfill {
  private static final int MAX_PAGE_ROW_COUNT = 1_024;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int ROWS_PER_COST_UNIT = 16;

  private final Partition partition;
  private final LeaderSession session;

  private static final class Page {
    final List<Map.Entry<WorkflowKey, WorkflowInput>> inputs = new ArrayList<>();
    int rowCount;
    long byteCount;

    /** Empty after the last page. */
    byte[] nextKey = {};
  }

  public DroppedInputBackfill(Partition partition) {
    this.partition = partition;
    this.session = partition.getSession();
  }

  public void start() {
    new PagedMigration(
            session,
            "the backfill of dropped inputs",
            PartitionTable.INPUT,
            getCursorKey(),
            key -> session.readBulk(reader -> readPage(reader, key)).thenCompose(this::writePage))
        .start();
  }

  private CompletableFuture<byte[]> writePage(Page page) {
    page.inputs.forEach(row -> ReportIndexer.writeInputRow(session, row.getKey(), row.getValue()));
    return page.nextKey.length == 0
        ? completedFuture(page.nextKey)
        : partition
            .getPacer()
            .acquirePermit(1 + page.rowCount / ROWS_PER_COST_UNIT)
            .thenApply(_ -> page.nextKey);
  }

  private static Page readPage(GroupReader reader, byte[] startKey) {
    Page page = new Page();
    reader.scan(
        startKey,
        PartitionTable.INPUT.startKey().buildPrefixEnd(),
        (key, value) -> {
          InputOccurrence occurrence = StoredRows.parseRow(InputOccurrence.parser(), value);
          if (occurrence.getDisposition() == InputDisposition.INPUT_DISPOSITION_REFUSED) {
            WorkflowRows rows = new WorkflowRows(reader, WorkflowKey.parseKey(key));
            addInput(page, rows, rows.parseInputId(key), occurrence);
          }
          if (++page.rowCount >= MAX_PAGE_ROW_COUNT || page.byteCount >= MAX_PAGE_BYTES) {
            page.nextKey = KeyBuilder.getSuccessor(key);
          }
          return page.nextKey.length == 0;
        });
    return page;
  }

  private static void addInput(
      Page page, WorkflowRows rows, String inputId, InputOccurrence occurrence) {
    if (InputIds.isBetweenWorkflows(inputId) || rows.findLateSignal(inputId) != null) {
      return;
    }
    WorkflowInput input = rows.findInput(occurrence.getTransitionId(), inputId);
    if (input != null && ReportIndexer.isDropped(input)) {
      page.inputs.add(Map.entry(rows.getKey(), input));
      page.byteCount += input.getSerializedSize();
    }
  }

  /** No namespace has the empty ID. */
  private static byte[] getCursorKey() {
    return PartitionTable.REPETITION_RISK.startKey().addString("").build();
  }
}
