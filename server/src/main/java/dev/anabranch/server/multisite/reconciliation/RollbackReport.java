package dev.anabranch.server.multisite.reconciliation;

import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DELIVERED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DISCARDED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_LATE;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_REFUSED;

import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.history.TransitionRange;
import dev.anabranch.engine.reconciliation.StepInstance;
import dev.anabranch.engine.reconciliation.TrackedStep;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.reconciliation.ExecutionStatus;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.reconciliation.ListRollbacksRequest;
import dev.anabranch.protocol.reconciliation.ListRollbacksResponse;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RollbackRecordOrBuilder;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.protocol.reconciliation.RolledBackStep;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.DroppedInputDeletions;
import dev.anabranch.server.partition.PendingInputs;
import dev.anabranch.server.partition.entry.InputLookup;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads one page of rollback records, and derives their present outcomes. Blocking. */
final class RollbackReport {
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final int MAX_PAGE_SIZE = 1000;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int MAX_READ_ROWS = 20_000;

  private final GroupReader reader;
  private final ListRollbacksRequest request;
  private final int pageSize;
  private final ListRollbacksResponse.Builder response = ListRollbacksResponse.newBuilder();
  private final Map<String, Optional<List<TrackedStep>>> stepsByWorkflowId = new HashMap<>();
  private int byteCount;
  private int readRowCount;

  RollbackReport(GroupReader reader, ListRollbacksRequest request) {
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
    return request.getWorkflowId().isEmpty()
        || request.getWorkflowId().equals(record.getWorkflowId());
  }

  private boolean addRecord(RollbackRecord record) {
    if (response.getRollbacksCount() >= pageSize
        || byteCount >= MAX_PAGE_BYTES
        || readRowCount++ >= MAX_READ_ROWS) {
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

  private RollbackRecord addOutcomes(RollbackRecord record) {
    WorkflowRows rows =
        new WorkflowRows(reader, new WorkflowKey(request.getNamespaceId(), record.getWorkflowId()));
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
    Optional<List<TrackedStep>> steps =
        stepsByWorkflowId.computeIfAbsent(report.getWorkflowId(), _ -> readSteps(rows));
    if (steps.isEmpty()) {
      report
          .getStepsBuilderList()
          .forEach(step -> step.setOutcome(StepOutcome.STEP_OUTCOME_UNKNOWN));
      return;
    }
    Map<Long, StepOutcome> outcomesByStepKey = new HashMap<>();
    for (TrackedStep step : steps.get()) {
      for (StepInstance instance : step.instances()) {
        StepOutcome outcome = step.getOutcome(instance);
        instance.step().getStepKeysList().forEach(key -> outcomesByStepKey.put(key, outcome));
        instance.step().getExecutionsList().stream()
            .filter(execution -> isLost(report, execution.getStartId()))
            .reduce((_, later) -> later)
            .filter(
                execution -> execution.getStatus() != ExecutionStatus.EXECUTION_STATUS_COMPLETED)
            .ifPresent(
                execution -> report.addUnfinishedSteps(describeStep(step, execution, outcome)));
      }
    }
    WorkflowHead head = rows.findHead();
    boolean isPurged =
        head == null
            || TransitionIds.isAfter(head.getPurgeBoundaryId(), report.getForkId())
            || !TransitionIds.isAfter(report.getLosingTipId(), head.getGcWatermarkId());
    for (RolledBackStep.Builder step : report.getStepsBuilderList()) {
      // The tracked steps omit one whose only execution is on a branch that has won again.
      StepOutcome outcome =
          outcomesByStepKey.getOrDefault(step.getStepKey(), StepOutcome.STEP_OUTCOME_SALVAGED);
      boolean claimsOneExecution =
          outcome == StepOutcome.STEP_OUTCOME_ROLLED_BACK
              || outcome == StepOutcome.STEP_OUTCOME_SALVAGED;
      step.setOutcome(isPurged && claimsOneExecution ? StepOutcome.STEP_OUTCOME_EXPIRED : outcome);
    }
  }

  /** The result is empty if the workflow has more executions than a report can hold. */
  private Optional<List<TrackedStep>> readSteps(WorkflowRows rows) {
    StepHistory history = StepHistory.readForkedSteps(rows);
    readRowCount += history.getReadCost();
    return history.exceedsLimit() ? Optional.empty() : Optional.of(history.matchSteps());
  }

  private static boolean isLost(RollbackRecordOrBuilder record, TransitionId id) {
    return record.getLostRangesList().stream()
        .map(
            lost ->
                new TransitionRange(
                    lost.getFailoverVersion(), lost.getFirstSequence(), lost.getLastSequence()))
        .anyMatch(range -> range.contains(id));
  }

  private static RolledBackStep describeStep(
      TrackedStep step, StepExecution execution, StepOutcome outcome) {
    return RolledBackStep.newBuilder()
        .setRunId(execution.getRunId())
        .setScheduledEventId(execution.getScheduledEventId())
        .setActivityId(execution.getActivityId())
        .setActivityType(step.getActivityType())
        .setOutcome(outcome)
        .build();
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
