package dev.anabranch.server.reconciliation;

import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.PartitionTable;
import dev.anabranch.server.partition.WorkflowKey;
import dev.anabranch.server.partition.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable index of the inputs of losing branches (R7). Rows sort by the transition that first
 * accepted the input, so a copy that is lost again returns to its original position.
 */
final class PendingInputs {
  private static final int MAX_PAGE_SIZE = 128;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** Consecutive rows of one workflow. {@code isLast} says that no row follows them. */
  record Page(List<WorkflowInput> inputs, boolean isLast) {}

  private PendingInputs() {}

  static void writeRow(KeyValueWriter writer, WorkflowKey key, WorkflowInput input) {
    writer.put(getRowKey(key, input), input.toByteArray());
  }

  static void deleteRow(KeyValueWriter writer, WorkflowKey key, WorkflowInput input) {
    writer.delete(getRowKey(key, input));
  }

  static boolean hasRow(
      KeyValueReader reader, WorkflowKey key, TransitionId originId, String inputId) {
    return reader.get(getRowKey(key, originId, inputId)) != null;
  }

  /** Reads the next rows after {@code previous}, or the first ones. */
  static Page readPage(KeyValueReader reader, WorkflowKey key, @Nullable WorkflowInput previous) {
    KeyBuilder prefix = PartitionTable.PENDING_INPUT.startKey(key);
    List<WorkflowInput> inputs = new ArrayList<>();
    int[] byteCount = {0};
    reader.scan(
        previous == null ? prefix.build() : KeyBuilder.getSuccessor(getRowKey(key, previous)),
        prefix.buildPrefixEnd(),
        (_, value) -> {
          inputs.add(StoredRows.parseRow(WorkflowInput.parser(), value));
          byteCount[0] += value.length;
          return inputs.size() < MAX_PAGE_SIZE && byteCount[0] < MAX_PAGE_BYTES;
        });
    return new Page(inputs, inputs.size() < MAX_PAGE_SIZE && byteCount[0] < MAX_PAGE_BYTES);
  }

  private static byte[] getRowKey(WorkflowKey key, WorkflowInput input) {
    return getRowKey(key, input.getReceipt().getOriginId(), input.getReceipt().getInputId());
  }

  private static byte[] getRowKey(WorkflowKey key, TransitionId originId, String inputId) {
    return WorkflowRows.addId(PartitionTable.PENDING_INPUT.startKey(key), originId)
        .addString(inputId)
        .build();
  }
}
