package dev.anabranch.server.multisite.reconciliation;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.reconciliation.TrackedStep;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.server.partition.store.RepetitionRisk;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The repeated steps of purged runs, which stay in the report without their payloads. */
public final class PurgedSteps {
  /** Of one workflow ID. A report always counts a workflow with purged runs as incomplete. */
  private static final int MAX_ROW_COUNT = 4_096;

  private PurgedSteps() {}

  /** Returns a row for each repeated step that a purge through {@code boundaryId} affects. */
  public static List<RepetitionRisk> readBeforePurge(WorkflowRows rows, TransitionId boundaryId) {
    List<RepetitionRisk> risks = rows.readRepetitionRisks(MAX_ROW_COUNT);
    if (risks.isEmpty() || risks.size() == MAX_ROW_COUNT) {
      return List.of();
    }
    long timeMillis = risks.stream().mapToLong(RepetitionRisk::timeMillis).max().orElseThrow();
    return TrackedStep.listRows(StepHistory.readPurgedSteps(rows, boundaryId).matchSteps()).stream()
        .filter(step -> !TransitionIds.isAfter(step.getExecutions(0).getStartId(), boundaryId))
        .limit(MAX_ROW_COUNT - risks.size())
        .map(step -> RepetitionRisk.forPurgedStep(rows.getKey(), timeMillis, removePayloads(step)))
        .toList();
  }

  /** Returns the purged steps, and then those of {@code storedSteps} that are not among them. */
  static List<RepeatedStep> prependTo(List<RepeatedStep> storedSteps, WorkflowRows rows) {
    List<RepeatedStep> steps = new ArrayList<>();
    for (RepetitionRisk risk : rows.readRepetitionRisks(MAX_ROW_COUNT)) {
      if (risk.purgedStep() != null) {
        steps.add(risk.purgedStep());
      }
    }
    if (steps.isEmpty()) {
      return storedSteps;
    }
    // A purge deletes its rows after it has committed these.
    Map<ExecutionId, RepeatedStep> stepsById = new LinkedHashMap<>();
    steps.addAll(storedSteps);
    steps.forEach(step -> stepsById.putIfAbsent(new ExecutionId(step.getExecutions(0)), step));
    return List.copyOf(stepsById.values());
  }

  private record ExecutionId(TransitionId startId, long scheduledEventId) {
    ExecutionId(StepExecution execution) {
      this(execution.getStartId(), execution.getScheduledEventId());
    }
  }

  private static RepeatedStep removePayloads(RepeatedStep step) {
    RepeatedStep.Builder result = step.toBuilder();
    for (StepExecution.Builder execution : result.getExecutionsBuilderList()) {
      execution.clearInput().clearResult().clearFailureMessage().setTruncated(true);
    }
    return result.build();
  }
}
