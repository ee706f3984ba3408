package dev.anabranch.server.reconciliation;

import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.reconciliation.ListRollbacksRequest;
import dev.anabranch.protocol.reconciliation.ListRollbacksResponse;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.protocol.reconciliation.RolledBackStep;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.server.partition.InputLookup;
import dev.anabranch.server.store.PartitionTable;
import dev.anabranch.server.store.WorkflowKey;
import dev.anabranch.server.store.WorkflowRows;
import java.util.HashMap;
import java.util.Map;

/** Reads one page of rollback records, and derives their present outcomes. Blocking. */
final class RollbackReport {
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final int MAX_PAGE_SIZE = 1000;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int MAX_READ_ROWS = 20_000;

  private final KeyValueReader reader;
  private final ListRollbacksRequest request;
  private final int pageSize;
  private final ListRollbacksResponse.Builder response = ListRollbacksResponse.newBuilder();
  private int byteCount;
  private int readRowCount;

  RollbackReport(KeyValueReader reader, ListRollbacksRequest request) {
    this.reader = reader;
    this.request = request;
    this.pageSize =
        request.getPageSize() <= 0
            ? DEFAULT_PAGE_SIZE
            : Math.min(request.getPageSize(), MAX_PAGE_SIZE);
  }

  ListRollbacksResponse readPage() {
    long afterSequence = Math.clamp(request.getAfterSequence(), 0, Long.MAX_VALUE - 1);
    response.setLastSequence(afterSequence);
    reader.scan(
        RollbackLog.getRecordKey(request.getNamespaceId(), afterSequence + 1),
        PartitionTable.ROLLBACK.startKey().addString(request.getNamespaceId()).buildPrefixEnd(),
        (_, value) -> addRecord(StoredRows.parseRow(RollbackRecord.parser(), value)));
    return response.build();
  }

  private boolean addRecord(RollbackRecord record) {
    if (response.getRollbacksCount() >= pageSize
        || byteCount >= MAX_PAGE_BYTES
        || readRowCount++ >= MAX_READ_ROWS) {
      response.setHasMore(true);
      return false;
    }
    response.setLastSequence(record.getSequence());
    if (request.getWorkflowId().isEmpty()
        || request.getWorkflowId().equals(record.getWorkflowId())) {
      response.addRollbacks(addOutcomes(record));
      byteCount += record.getSerializedSize();
    }
    return true;
  }

  private RollbackRecord addOutcomes(RollbackRecord record) {
    WorkflowRows rows =
        new WorkflowRows(reader, new WorkflowKey(request.getNamespaceId(), record.getWorkflowId()));
    Branch winner = rows.readTree().getWinningBranch();
    RollbackRecord.Builder report = record.toBuilder();
    for (RolledBackInput.Builder input : report.getInputsBuilderList()) {
      readRowCount++;
      InputOccurrence occurrence =
          InputLookup.selectOccurrence(rows.readInputOccurrences(input.getInputId()), winner);
      if (occurrence != null) {
        input.setOutcome(getInputOutcome(occurrence));
      } else if (!PendingInputs.hasRow(
          reader, rows.getKey(), input.getOriginId(), input.getInputId())) {
        input.setOutcome(InputOutcome.INPUT_OUTCOME_EXPIRED);
      }
    }
    if (record.getStepsCount() > 0) {
      addStepOutcomes(rows, winner, report);
    }
    return report.build();
  }

  private void addStepOutcomes(WorkflowRows rows, Branch winner, RollbackRecord.Builder report) {
    Map<Long, RolledBackStep.Builder> openSteps = new HashMap<>();
    report.getStepsBuilderList().forEach(step -> openSteps.put(step.getStepKey(), step));
    rows.scanTransitions(
        winner.getRangesAfter(report.getForkId()),
        transition -> {
          readRowCount++;
          long version = transition.getId().getFailoverVersion();
          boolean hasWonAgain =
              report.getLostRangesList().stream()
                  .anyMatch(range -> range.getFailoverVersion() == version);
          for (CompletedStep completed : Transitions.getCompletedSteps(transition)) {
            RolledBackStep.Builder step = openSteps.remove(completed.getReceipt().getStepKey());
            if (step != null) {
              step.setOutcome(
                  hasWonAgain || completed.getReceipt().getSalvaged()
                      ? StepOutcome.STEP_OUTCOME_SALVAGED
                      : StepOutcome.STEP_OUTCOME_REPEATED);
            }
          }
          return !openSteps.isEmpty();
        });
    WorkflowHead head = rows.findHead();
    if (head != null
        && TransitionIds.ORDER.compare(head.getPurgeBoundaryId(), report.getForkId()) > 0) {
      openSteps.values().forEach(step -> step.setOutcome(StepOutcome.STEP_OUTCOME_EXPIRED));
    }
  }

  private static InputOutcome getInputOutcome(InputOccurrence occurrence) {
    return switch (occurrence.getDisposition()) {
      case INPUT_DISPOSITION_DELIVERED ->
          occurrence.getReinjected()
              ? InputOutcome.INPUT_OUTCOME_REINJECTED
              : InputOutcome.INPUT_OUTCOME_ACCEPTED;
      case INPUT_DISPOSITION_LATE -> InputOutcome.INPUT_OUTCOME_LATE;
      case INPUT_DISPOSITION_REFUSED, UNRECOGNIZED -> InputOutcome.INPUT_OUTCOME_REFUSED;
    };
  }
}
