package dev.anabranch.server.api.admin;

import dev.anabranch.protocol.reconciliation.ListRepeatedStepsResponse;
import dev.anabranch.protocol.reconciliation.ReadStepsRequest;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.protocol.reconciliation.WorkflowSteps;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Joins the {@link DescendantStepReport} of one workflow with its rows in those of its ancestors.
 */
final class AncestorStepReport {
  private final StepReader reader;
  private final String workflowId;
  private final Set<String> knownIds = new HashSet<>();
  private final Queue<String> pendingIds = new ArrayDeque<>();
  private final ListRepeatedStepsResponse.Builder report = ListRepeatedStepsResponse.newBuilder();
  private long unreadWorkflowCount;

  AncestorStepReport(StepReader reader, String workflowId) {
    this.reader = reader;
    this.workflowId = workflowId;
    knownIds.add(workflowId);
    pendingIds.add(workflowId);
  }

  CompletableFuture<ListRepeatedStepsResponse> readReport() {
    if (pendingIds.isEmpty() || reader.isExhausted()) {
      report.setUnreadWorkflowCount(unreadWorkflowCount + pendingIds.size());
      return CompletableFuture.completedFuture(report.build());
    }
    String rootId = pendingIds.remove();
    return reader
        .readSteps(ReadStepsRequest.newBuilder().setWorkflowId(rootId).setListParents(true))
        .thenAccept(this::addParents)
        .thenCompose(_ -> new DescendantStepReport(reader, rootId).readReport())
        .thenAccept(rootReport -> addReport(rootId, rootReport))
        .thenCompose(_ -> readReport());
  }

  private void addParents(WorkflowSteps steps) {
    steps.getParentWorkflowIdsList().stream().filter(knownIds::add).forEach(pendingIds::add);
    if (steps.getTruncated()) {
      unreadWorkflowCount++;
    }
  }

  private void addReport(String rootId, ListRepeatedStepsResponse rootReport) {
    rootReport.getStepsList().stream()
        .filter(step -> rootId.equals(workflowId) || hasOwnExecution(step))
        .forEach(report::addSteps);
    unreadWorkflowCount += rootReport.getUnreadWorkflowCount();
    report.setLostLocalActivityCount(
        report.getLostLocalActivityCount() + rootReport.getLostLocalActivityCount());
  }

  private boolean hasOwnExecution(RepeatedStep step) {
    return step.getExecutionsList().stream()
        .map(StepExecution::getWorkflowId)
        .anyMatch(workflowId::equals);
  }
}
