package dev.anabranch.server.reconciliation;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.store.Failures;
import dev.anabranch.server.store.PartitionTable;
import dev.anabranch.server.store.RepetitionRisk;
import dev.anabranch.server.store.WorkflowKey;
import dev.anabranch.server.store.WorkflowRows;
import io.temporal.api.enums.v1.EventType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Indexes, once per partition, the rollback records that release 0.1.0 stored without a risk row,
 * and adds their lost children and the rows of their dropped inputs. Until the deployment has left
 * format version 1, a leader of that release can follow, so each leader repeats it.
 */
final class RiskBackfill {
  private static final int PAGE_SIZE = 256;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** Release 0.2.0 wrote an empty value, and indexed no dropped input. */
  private static final byte[] COMPLETION_VALUE = {1};

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final WorkflowStore store;

  /** {@code nextKey} is empty after the last page. */
  private static final class Page {
    final Map<ByteString, RollbackRecord> recordsByKey = new LinkedHashMap<>();
    final List<Map.Entry<WorkflowKey, WorkflowInput>> droppedInputs = new ArrayList<>();
    ByteString nextKey = ByteString.EMPTY;
    int rowCount;
    long byteCount;
  }

  RiskBackfill(WorkflowStore store) {
    this.store = store;
  }

  void start() {
    continueAfterRead(
        reader -> Arrays.equals(reader.get(getCompletionKey()), COMPLETION_VALUE),
        isComplete -> {
          if (!isComplete) {
            // The table's prefix alone is the key of the last sequence.
            indexRecordsFrom(KeyBuilder.getSuccessor(PartitionTable.ROLLBACK.startKey().build()));
          }
        });
  }

  private static Page readPage(KeyValueReader reader, byte[] startKey) {
    Page page = new Page();
    reader.scan(
        startKey,
        PartitionTable.ROLLBACK.startKey().buildPrefixEnd(),
        (rowKey, value) -> {
          RollbackRecord record = StoredRows.parseRow(RollbackRecord.parser(), value);
          WorkflowRows rows = new WorkflowRows(reader, getWorkflowKey(rowKey, record));
          if (!record.hasAttemptCount()) {
            page.recordsByKey.put(ByteString.copyFrom(rowKey), addLostChildren(rows, record));
          }
          record.getInputsList().forEach(input -> addDroppedInput(page, rows, input.getInputId()));
          page.byteCount += value.length;
          if (++page.rowCount >= PAGE_SIZE || page.byteCount >= MAX_PAGE_BYTES) {
            page.nextKey = ByteString.copyFrom(KeyBuilder.getSuccessor(rowKey));
          }
          return page.nextKey.isEmpty();
        });
    return page;
  }

  private static void addDroppedInput(Page page, WorkflowRows rows, String inputId) {
    if (!InputIds.isChainRequest(inputId) || rows.findLateSignal(inputId) != null) {
      return;
    }
    for (InputOccurrence occurrence : rows.readInputOccurrences(inputId)) {
      WorkflowInput input =
          occurrence.getDisposition() == InputDisposition.INPUT_DISPOSITION_REFUSED
              ? rows.findInput(occurrence.getTransitionId(), inputId)
              : null;
      if (input != null && ReportIndexer.isDropped(input)) {
        page.droppedInputs.add(Map.entry(rows.getKey(), input));
        page.byteCount += input.getSerializedSize();
        return;
      }
    }
  }

  private void indexRecordsFrom(byte[] startKey) {
    continueAfterRead(
        reader -> readPage(reader, startKey),
        page -> {
          page.recordsByKey.forEach((key, record) -> writeRows(key.toByteArray(), record));
          page.droppedInputs.forEach(
              row -> ReportIndexer.writeInputRow(store.getSession(), row.getKey(), row.getValue()));
          if (!page.nextKey.isEmpty()) {
            indexRecordsFrom(page.nextKey.toByteArray());
          } else {
            store.getSession().put(getCompletionKey(), COMPLETION_VALUE);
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

  private static RollbackRecord addLostChildren(WorkflowRows rows, RollbackRecord record) {
    RollbackRecord.Builder completed = record.toBuilder();
    for (RolledBackInput.Builder input : completed.getInputsBuilderList()) {
      if (input.getEventType() == EventType.EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED) {
        WorkflowInput initiation = rows.findInput(input.getOriginId(), input.getInputId());
        if (initiation != null) {
          input.setChild(RollbackLog.describeInput(initiation).getChild());
        }
      }
    }
    return completed.build();
  }

  private void writeRows(byte[] rowKey, RollbackRecord record) {
    store.getSession().put(rowKey, record.toByteArray());
    long timeMillis = Timestamps.toMillis(record.getRecordTime());
    new RepetitionRisk(getWorkflowKey(rowKey, record), RepetitionRisk.Cause.ROLLBACK, timeMillis)
        .writeRow(store.getSession());
  }

  private static WorkflowKey getWorkflowKey(byte[] rowKey, RollbackRecord record) {
    KeyParser parser = new KeyParser(rowKey);
    parser.readByte();
    return new WorkflowKey(parser.readString(), record.getWorkflowId());
  }

  private static byte[] getCompletionKey() {
    return PartitionTable.REPETITION_RISK.startKey().build();
  }
}
