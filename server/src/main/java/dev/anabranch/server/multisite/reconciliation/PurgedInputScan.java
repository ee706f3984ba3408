package dev.anabranch.server.multisite.reconciliation;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;

import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.server.partition.store.WorkflowRows;
import org.jspecify.annotations.Nullable;

/**
 * Finds in the request table the inputs of a losing tail whose transitions this site lacks. A site
 * that got its purge boundary from a snapshot has only these rows of them (R8).
 */
final class PurgedInputScan {
  private final Branch branch;
  private final TransitionId forkId;
  private final TransitionId boundaryId;
  private byte @Nullable [] nextKey;
  private boolean isComplete;

  PurgedInputScan(Branch branch, TransitionId forkId, TransitionId boundaryId) {
    this.branch = branch;
    this.forkId = forkId;
    this.boundaryId = boundaryId;
    this.isComplete = !TransitionIds.isAfter(boundaryId, forkId);
  }

  /** Reads about {@code maxBytes} of rows, and returns whether the scan has ended. Blocking. */
  boolean readPage(WorkflowRows rows, int maxBytes, RollbackParts parts) {
    if (isComplete) {
      return true;
    }
    long[] byteCount = {0};
    boolean[] hasMore = {false};
    rows.scanInputRows(
        nextKey,
        (rowKey, value) -> {
          // After a repair of pages, the read continues at this row.
          nextKey = rowKey;
          hasMore[0] = byteCount[0] >= maxBytes;
          if (hasMore[0]) {
            return false;
          }
          byteCount[0] += rowKey.length + value.length;
          String inputId = rows.parseInputId(rowKey);
          InputOccurrence occurrence = StoredRows.parseRow(InputOccurrence.parser(), value);
          if (InputIds.isInput(inputId) && isPurged(rows, occurrence.getTransitionId())) {
            parts.addInput(describeInput(rows, inputId, occurrence));
          }
          return true;
        });
    isComplete = !hasMore[0];
    return isComplete;
  }

  private boolean isPurged(WorkflowRows rows, TransitionId id) {
    return TransitionIds.isAfter(id, forkId)
        && TransitionIds.isAfter(boundaryId, id)
        && branch.contains(id)
        && rows.findTransition(id) == null;
  }

  private static RolledBackInput describeInput(
      WorkflowRows rows, String inputId, InputOccurrence occurrence) {
    TransitionId originId =
        occurrence.getReinjected()
            ? rows.readInputOccurrences(inputId).getFirst().getTransitionId()
            : occurrence.getTransitionId();
    RolledBackInput.Builder input =
        RolledBackInput.newBuilder().setInputId(inputId).setOriginId(originId);
    if (InputIds.isSignal(inputId)) {
      input.setEventType(EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED);
    }
    return input.build();
  }
}
