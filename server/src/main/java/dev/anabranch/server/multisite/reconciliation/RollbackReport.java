package dev.anabranch.server.multisite.reconciliation;

import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DELIVERED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DISCARDED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_LATE;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_REFUSED;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.reconciliation.ListRollbacksRequest;
import dev.anabranch.protocol.reconciliation.ListRollbacksResponse;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RollbackRecordOrBuilder;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.protocol.reconciliation.RolledBackStep;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.DroppedInputDeletions;
import dev.anabranch.server.partition.PendingInputs;
import dev.anabranch.server.partition.entry.InputLookup;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads one page of rollback records, and derives their present outcomes. Blocking. */
final class RollbackReport {
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final int MAX_PAGE_SIZE = 1000;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int MAX_READ_ROWS = 20_000;
  private static final int HISTORY_COST_PER_RECORD = 100;

  private final GroupReader reader;
  private final ListRollbacksRequest request;
  private final StepOutcomeCache cache;
  private final int pageSize;
  private final ListRollbacksResponse.Builder response = ListRollbacksResponse.newBuilder();
  private final Map<String, StepOutcomes> outcomesByWorkflowId = new HashMap<>();
  private int byteCount;
  private int readRowCount;
  private long historyCost;

  RollbackReport(GroupReader reader, ListRollbacksRequest request, StepOutcomeCache cache) {
    this.reader = reader;
    this.cache = cache;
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
        (_, value) -> addRow(StoredRows.parseRow(RollbackRecord.parser(), value)));
    return response.build();
  }

  private boolean addRow(RollbackRecord row) {
    int partCount = isSelected(row) ? row.getStagedParts().getCount() : 0;
    long firstSequence = row.getSequence() - partCount;
    int firstIndex = Math.clamp(response.getLastSequence() + 1 - firstSequence, 0, partCount);
    for (int index = firstIndex; index < partCount; index++) {
      byte[] value =
          reader.get(
              RollbackLog.getPartKey(
                  request.getNamespaceId(), row.getStagedParts().getId(), index));
      // A part is older than its row, and so expires first.
      if (value != null && !addRecord(completePart(value, row, firstSequence + index))) {
        return false;
      }
    }
    return addRecord(row.toBuilder().clearStagedParts().build());
  }

  private static RollbackRecord completePart(byte[] value, RollbackRecord row, long sequence) {
    RollbackRecord.Builder record =
        StoredRows.parseRow(RollbackRecord.parser(), value).toBuilder()
            .setSequence(sequence)
            .setPartitionIndex(row.getPartitionIndex())
            .setWorkflowId(row.getWorkflowId())
            .setRecordTime(row.getRecordTime())
            .setKind(row.getKind())
            .setLosingTipId(row.getLosingTipId())
            .setWinningTipId(row.getWinningTipId())
            .setFailoverVersion(row.getFailoverVersion());
    return (row.hasForkId() ? record.setForkId(row.getForkId()) : record).build();
  }

  private boolean isSelected(RollbackRecord record) {
    return Timestamps.toMillis(record.getRecordTime()) >= request.getSinceMillis()
        && (request.getWorkflowId().isEmpty()
            || request.getWorkflowId().equals(record.getWorkflowId()));
  }

  private boolean addRecord(RollbackRecord record) {
    if (response.getRollbacksCount() >= pageSize
        || byteCount >= MAX_PAGE_BYTES
        || readRowCount++ >= MAX_READ_ROWS
        || (historyCost >= (long) HISTORY_COST_PER_RECORD * pageSize && needsHistory(record))) {
      response.setHasMore(true);
      return false;
    }
    response.setLastSequence(record.getSequence());
    if (isSelected(record)) {
      RollbackRecord report = addOutcomes(record);
      response.addRollbacks(report);
      byteCount += report.getSerializedSize();
    }
    return true;
  }

  private boolean needsHistory(RollbackRecord record) {
    return isSelected(record)
        && RollbackLog.canHaveExecutions(record)
        && findOutcomes(record) == null;
  }

  private RollbackRecord addOutcomes(RollbackRecord record) {
    WorkflowRows rows = new WorkflowRows(reader, getKey(record));
    Branch winner = rows.readTree().getWinningBranch();
    RollbackRecord.Builder report = record.toBuilder();
    for (RolledBackInput.Builder input : report.getInputsBuilderList()) {
      readRowCount++;
      InputOccurrence occurrence =
          InputLookup.selectOccurrence(rows.readInputOccurrences(input.getInputId()), winner);
      input.setReopenedRun(occurrence != null && occurrence.getReopenedRun());
      if (occurrence != null) {
        input.setOutcome(getInputOutcome(rows, input.getInputId(), occurrence));
      } else if (winner.contains(input.getOriginId())) {
        input.setOutcome(InputOutcome.INPUT_OUTCOME_ACCEPTED);
      } else if (!PendingInputs.hasRow(
              reader, rows.getKey(), input.getOriginId(), input.getInputId())
          && !awaitsRepair(rows, winner)) {
        input.setOutcome(InputOutcome.INPUT_OUTCOME_EXPIRED);
      }
    }
    if (RollbackLog.canHaveExecutions(record)) {
      addStepOutcomes(rows, report);
    }
    return report.build();
  }

  /** {@link BranchRepair} fetches the pending inputs whose transitions this site lacks. */
  private static boolean awaitsRepair(WorkflowRows rows, Branch winner) {
    WorkflowHead head = rows.findHead();
    return head != null && !winner.contains(head.getPurgeBoundaryId());
  }

  private void addStepOutcomes(WorkflowRows rows, RollbackRecord.Builder report) {
    StepOutcomes outcomes =
        Objects.requireNonNullElseGet(findOutcomes(report), () -> readOutcomes(rows));
    report.addAllUnfinishedSteps(outcomes.listUnfinishedSteps(report.getLostRangesList()));
    WorkflowHead head = rows.findHead();
    boolean isPurged =
        head == null
            || TransitionIds.isAfter(head.getPurgeBoundaryId(), report.getForkId())
            || !TransitionIds.isAfter(report.getLosingTipId(), head.getGcWatermarkId());
    for (RolledBackStep.Builder step : report.getStepsBuilderList()) {
      StepOutcome outcome = outcomes.getOutcome(step.getStepKey());
      boolean claimsOneExecution =
          outcome == StepOutcome.STEP_OUTCOME_ROLLED_BACK
              || outcome == StepOutcome.STEP_OUTCOME_SALVAGED;
      step.setOutcome(isPurged && claimsOneExecution ? StepOutcome.STEP_OUTCOME_EXPIRED : outcome);
    }
  }

  private @Nullable StepOutcomes findOutcomes(RollbackRecordOrBuilder record) {
    StepOutcomes outcomes =
        outcomesByWorkflowId.computeIfAbsent(
            record.getWorkflowId(),
            _ -> cache.findOutcomes(request.getListingId(), getKey(record)));
    return outcomes != null && outcomes.coversRecord(record.getSequence()) ? outcomes : null;
  }

  private StepOutcomes readOutcomes(WorkflowRows rows) {
    StepHistory history = StepHistory.readForkedSteps(rows);
    historyCost += history.getReadCost();
    StepOutcomes outcomes = new StepOutcomes(history, RollbackLog.readLastSequence(reader));
    outcomesByWorkflowId.put(rows.getKey().workflowId(), outcomes);
    cache.storeOutcomes(request.getListingId(), rows.getKey(), outcomes, history.getReadCost());
    return outcomes;
  }

  private WorkflowKey getKey(RollbackRecordOrBuilder record) {
    return new WorkflowKey(request.getNamespaceId(), record.getWorkflowId());
  }

  private static InputOutcome getInputOutcome(
      WorkflowRows rows, String inputId, InputOccurrence occurrence) {
    return switch (occurrence.getDisposition()) {
      case INPUT_DISPOSITION_DELIVERED ->
          occurrence.getReinjected() && InputIds.isSignalOrMessage(inputId)
              ? InputOutcome.INPUT_OUTCOME_REINJECTED
              : InputOutcome.INPUT_OUTCOME_ACCEPTED;
      case INPUT_DISPOSITION_LATE -> InputOutcome.INPUT_OUTCOME_LATE;
      case INPUT_DISPOSITION_DISCARDED -> InputOutcome.INPUT_OUTCOME_UNACKNOWLEDGED;
      case INPUT_DISPOSITION_REFUSED, UNRECOGNIZED -> {
        if (InputIds.isBetweenWorkflows(inputId)) {
          yield InputOutcome.INPUT_OUTCOME_REFUSED;
        }
        WorkflowInput row = rows.findLateSignal(inputId);
        yield InputLookup.isDropped(inputId, occurrence)
                && (row == null || DroppedInputDeletions.isDropped(rows, row))
            ? InputOutcome.INPUT_OUTCOME_DROPPED
            : InputOutcome.INPUT_OUTCOME_ACCEPTED;
      }
    };
  }
}
