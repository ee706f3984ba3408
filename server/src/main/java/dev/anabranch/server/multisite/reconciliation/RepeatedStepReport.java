package dev.anabranch.server.multisite.reconciliation;

import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.engine.reconciliation.TrackedStep;
import dev.anabranch.protocol.reconciliation.ListRepeatedStepsRequest;
import dev.anabranch.protocol.reconciliation.ListRepeatedStepsResponse;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.RepeatedStepPageToken;
import dev.anabranch.protocol.reconciliation.RepeatedStepPageToken.Stage;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.RepetitionRisk;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads one page of a partition's repeated steps. A page ends after a workflow whose steps the
 * caller must match with those of other workflows. Blocking.
 */
final class RepeatedStepReport {
  private static final int MAX_WORKFLOW_COUNT = 1000;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int MAX_READ_COST = 50_000;

  private final GroupReader reader;
  private final ListRepeatedStepsRequest request;
  private final RepeatedStepPageToken token;
  private final ListRepeatedStepsResponse.Builder response = ListRepeatedStepsResponse.newBuilder();
  private int byteCount;
  private long readCost;

  RepeatedStepReport(GroupReader reader, ListRepeatedStepsRequest request) {
    this.reader = reader;
    this.request = request;
    this.token = request.getPageToken();
  }

  ListRepeatedStepsResponse readPage() {
    if (!request.getWorkflowId().isEmpty()) {
      WorkflowRows rows = new WorkflowRows(reader, getKey(request.getWorkflowId()));
      StepHistory history = StepHistory.readAllSteps(rows);
      addSteps(rows, history, StepHistory.hasPurgedRuns(rows));
      return response.build();
    }
    int workflowCount = 0;
    for (List<RepetitionRisk> risks : readRisksByWorkflow()) {
      WorkflowKey key = risks.getFirst().key();
      workflowCount++;
      if (token.getStage() == Stage.STAGE_DONE && key.workflowId().equals(token.getWorkflowId())) {
        continue;
      }
      if (workflowCount >= MAX_WORKFLOW_COUNT || readCost >= MAX_READ_COST) {
        setNextPage(key.workflowId(), Stage.STAGE_OWN_STEPS, 0);
      } else if (risks.stream().anyMatch(risk -> risk.timeMillis() >= request.getSinceMillis())) {
        addWorkflow(
            new WorkflowRows(reader, key), risks.stream().map(RepetitionRisk::cause).toList());
      }
      if (!response.getNextPageToken().isEmpty()) {
        break;
      }
    }
    return response.build();
  }

  /** If the result has {@code MAX_WORKFLOW_COUNT} lists, the last one is partial. */
  private List<List<RepetitionRisk>> readRisksByWorkflow() {
    PartitionTable table = PartitionTable.REPETITION_RISK;
    KeyBuilder prefix = table.startKey().addString(request.getNamespaceId());
    KeyBuilder start =
        token.getWorkflowId().isEmpty() ? prefix : table.startKey(getKey(token.getWorkflowId()));
    Map<WorkflowKey, List<RepetitionRisk>> risksByKey = new LinkedHashMap<>();
    reader.scan(
        start.build(),
        prefix.buildPrefixEnd(),
        (rowKey, value) -> {
          WorkflowKey key = WorkflowKey.parseKey(rowKey);
          RepetitionRisk risk = RepetitionRisk.parseRow(key, value);
          // A purged step has the time of another row, and expires with it.
          if (risk.purgedStep() == null) {
            risksByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(risk);
          }
          return risksByKey.size() < MAX_WORKFLOW_COUNT;
        });
    return List.copyOf(risksByKey.values());
  }

  private void addWorkflow(WorkflowRows rows, List<RepetitionRisk.Cause> causes) {
    StepHistory history =
        causes.contains(RepetitionRisk.Cause.TIMEOUT)
            ? StepHistory.readAllSteps(rows)
            : StepHistory.readForkedSteps(rows);
    boolean isReclaimed =
        causes.contains(RepetitionRisk.Cause.ROLLBACK)
            ? history.getTree().getLosingBranches().isEmpty()
            : history.getTree().isEmpty();
    addSteps(rows, history, isReclaimed || StepHistory.hasPurgedRuns(rows));
  }

  private void addSteps(WorkflowRows rows, StepHistory history, boolean isPartial) {
    String workflowId = rows.getKey().workflowId();
    readCost += history.getReadCost();
    List<TrackedStep> matchedSteps = history.matchSteps();
    List<RepeatedStep> steps = TrackedStep.listRows(matchedSteps);
    if (isPartial) {
      steps = PurgedSteps.prependTo(steps, rows);
    }
    int firstIndex =
        workflowId.equals(token.getWorkflowId()) ? Math.max(0, token.getStepIndex()) : 0;
    for (int index = firstIndex; index < steps.size(); index++) {
      if (byteCount >= MAX_PAGE_BYTES) {
        setNextPage(workflowId, Stage.STAGE_OWN_STEPS, index);
        return;
      }
      RepeatedStep step = steps.get(index);
      response.addSteps(step);
      byteCount += step.getSerializedSize();
    }
    response
        .setDeletedWorkflowCount(response.getDeletedWorkflowCount() + (isPartial ? 1 : 0))
        .setUnreadWorkflowCount(
            response.getUnreadWorkflowCount() + (history.exceedsLimit() ? 1 : 0))
        .setLostLocalActivityCount(
            response.getLostLocalActivityCount() + history.getSteps().getLostLocalActivityCount());
    if (!request.getWorkflowId().isEmpty() || canMatchChildren(history, matchedSteps)) {
      setNextPage(workflowId, Stage.STAGE_DESCENDANT_STEPS, 0);
    }
  }

  private static boolean canMatchChildren(StepHistory history, List<TrackedStep> steps) {
    boolean hasLostStep = steps.stream().anyMatch(TrackedStep::isLost);
    return history.getSteps().getChildrenList().stream()
        .anyMatch(child -> hasLostStep || !child.getOccurrences().getWinning());
  }

  private void setNextPage(String workflowId, Stage stage, int stepIndex) {
    response.setNextPageToken(
        RepeatedStepPageToken.newBuilder()
            .setWorkflowId(workflowId)
            .setStage(stage)
            .setStepIndex(stepIndex)
            .build()
            .toByteString());
  }

  private WorkflowKey getKey(String workflowId) {
    return new WorkflowKey(request.getNamespaceId(), workflowId);
  }
}
