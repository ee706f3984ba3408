package dev.anabranch.server.reconciliation;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.reconciliation.LateSignal;
import dev.anabranch.protocol.reconciliation.ListLateSignalsRequest;
import dev.anabranch.protocol.reconciliation.ListLateSignalsResponse;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.InputLookup;
import dev.anabranch.server.partition.PartitionTable;
import dev.anabranch.server.partition.WorkflowRows;
import org.jspecify.annotations.Nullable;

/**
 * Lists the signals that no run received. A row counts while the last record of its input on the
 * winning branch says that it is late.
 */
final class LateSignals {
  private static final int PAGE_SIZE = 256;

  private LateSignals() {}

  static ListLateSignalsResponse readPage(KeyValueReader reader, ListLateSignalsRequest request) {
    ListLateSignalsResponse.Builder response = ListLateSignalsResponse.newBuilder();
    ByteString nextPageToken =
        new NamespaceScan(reader, PartitionTable.LATE_SIGNAL, request.getNamespaceId())
            .scanPage(
                request.getPageToken(),
                PAGE_SIZE,
                (key, value) -> {
                  WorkflowInput input = WorkflowRows.parseRow(WorkflowInput.parser(), value);
                  if (isLate(new WorkflowRows(reader, key), input)) {
                    response.addSignals(
                        LateSignal.newBuilder().setWorkflowId(key.workflowId()).setInput(input));
                  }
                });
    return response.setNextPageToken(nextPageToken).build();
  }

  static boolean isLate(WorkflowRows rows, WorkflowInput input) {
    return isLate(
        InputLookup.selectOccurrence(
            rows.readInputOccurrences(input.getReceipt().getInputId()),
            rows.readTree().getWinningBranch()));
  }

  private static boolean isLate(@Nullable InputOccurrence occurrence) {
    return occurrence != null
        && occurrence.getDisposition() == InputDisposition.INPUT_DISPOSITION_LATE;
  }
}
