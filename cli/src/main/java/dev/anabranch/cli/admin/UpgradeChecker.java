package dev.anabranch.cli.admin;

import static dev.anabranch.cli.admin.AdminOptions.CALL_TIMEOUT;

import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.admin.AdminServiceGrpc.AdminServiceBlockingStub;
import dev.anabranch.protocol.admin.DescribeNamespaceRequest;
import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.protocol.admin.ListNamespacesRequest;
import dev.anabranch.protocol.admin.ListRollbacksRequest;
import dev.anabranch.protocol.admin.ListRollbacksResponse;
import dev.anabranch.protocol.admin.ReadBranchRequest;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.reconciliation.BranchEvent;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.reconciliation.ReadBranchResponse;
import dev.anabranch.protocol.reconciliation.ReconciliationStatus;
import dev.anabranch.protocol.reconciliation.ReportGap;
import dev.anabranch.protocol.reconciliation.ReportGapKind;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.protocol.replication.PeerLag;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds what an upgrade would affect in one namespace, with calls that every release serves. */
final class UpgradeChecker {
  private static final long MAX_LAG_MILLIS = 5_000;

  private final AdminServiceBlockingStub stub;
  private final String namespace;
  private final Set<Finding> findings = new LinkedHashSet<>();

  /** {@code workflowId} is empty if the finding concerns the whole namespace. */
  record Finding(boolean blocking, String namespace, String workflowId, String description) {}

  private UpgradeChecker(AdminServiceBlockingStub stub, String namespace) {
    this.stub = stub;
    this.namespace = namespace;
  }

  static List<Finding> checkSite(AdminServiceBlockingStub stub, boolean isOffline) {
    List<Finding> findings = new ArrayList<>();
    for (NamespaceRecord namespace :
        stub.withDeadlineAfter(CALL_TIMEOUT)
            .listNamespaces(ListNamespacesRequest.getDefaultInstance())
            .getNamespacesList()) {
      findings.addAll(new UpgradeChecker(stub, namespace.getName()).checkNamespace(isOffline));
    }
    return findings;
  }

  private Set<Finding> checkNamespace(boolean isOffline) {
    DescribeNamespaceResponse status =
        stub.withDeadlineAfter(CALL_TIMEOUT)
            .describeNamespace(
                DescribeNamespaceRequest.newBuilder().setNamespace(namespace).build());
    if (!isOffline && status.getDeploymentFormatVersion() < FormatVersions.OLDEST_PEER) {
      addBlocker(
          "",
          "the format version is below 3. Upgrade every site to 0.3.0 first, or all sites together (--offline).");
    }
    if (status.getNamespace().getSitesList().contains(status.getSite())) {
      checkStatus(status);
      if (status.hasReconciliation()) {
        checkRollbacks();
      }
    }
    return findings;
  }

  private void checkStatus(DescribeNamespaceResponse status) {
    ReconciliationStatus work = status.getReconciliation();
    if (!status.hasReconciliation()) {
      addBlocker("", "some partitions do not answer, so their pending inputs are unknown.");
    } else if (work.getRebuildingCount() > 0 || work.getPendingInputCount() > 0) {
      addBlocker(
          "",
          "reconciliation is unfinished: %d rebuilds, %d pending inputs."
              .formatted(work.getRebuildingCount(), work.getPendingInputCount()));
    }
    for (PeerLag lag : status.getLagsList()) {
      if (!lag.getReachable() || lag.getAgeMillis() > MAX_LAG_MILLIS) {
        addBlocker("", "site %s is unreachable or has not caught up.".formatted(lag.getSite()));
      }
    }
  }

  private void checkRollbacks() {
    ListRollbacksRequest.Builder request =
        ListRollbacksRequest.newBuilder().setNamespace(namespace);
    ListRollbacksResponse page;
    do {
      page = stub.withDeadlineAfter(CALL_TIMEOUT).listRollbacks(request.build());
      page.getRollbacksList().forEach(this::checkRollback);
      request.setCursor(page.getCursor());
    } while (page.getHasMore());
    for (ReportGap gap : page.getGapsList()) {
      if (gap.getKind() == ReportGapKind.REPORT_GAP_KIND_WINDOW_OPEN
          || gap.getKind() == ReportGapKind.REPORT_GAP_KIND_SITE_BEHIND) {
        addBlocker("", GapPrinter.describeCause(gap) + ".");
      }
    }
  }

  private void checkRollback(RollbackRecord rollback) {
    String workflowId = rollback.getWorkflowId();
    for (RolledBackInput input : rollback.getInputsList()) {
      if (input.getOutcome() == InputOutcome.INPUT_OUTCOME_PENDING
          && InputIds.isChainRequest(input.getInputId())) {
        addBlocker(
            workflowId,
            "the acknowledged operation %s awaits re-injection, and this release would drop it."
                .formatted(input.getInputId()));
      }
    }
    if (rollback.getStepsList().stream()
        .anyMatch(step -> step.getOutcome() == StepOutcome.STEP_OUTCOME_ROLLED_BACK)) {
      findOpenRun(workflowId).ifPresent(run -> checkLostSteps(rollback, run.getTaskQueue()));
    }
  }

  private Optional<WorkflowExecutionInfo> findOpenRun(String workflowId) {
    var request = DescribeWorkflowExecutionRequest.newBuilder().setNamespace(namespace);
    request.getExecutionBuilder().setWorkflowId(workflowId);
    try {
      return Optional.of(
              WorkflowServiceGrpc.newBlockingStub(stub.getChannel())
                  .withDeadlineAfter(CALL_TIMEOUT)
                  .describeWorkflowExecution(request.build())
                  .getWorkflowExecutionInfo())
          .filter(run -> !run.hasCloseTime());
    } catch (StatusRuntimeException failure) {
      // The ID of a standalone activity is not a valid workflow ID.
      if (failure.getStatus().getCode() == Status.Code.NOT_FOUND
          || failure.getStatus().getCode() == Status.Code.INVALID_ARGUMENT) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  /** No call returns the format version of a branch, so the warning states that condition. */
  private void checkLostSteps(RollbackRecord rollback, String runQueueName) {
    ReadBranchRequest.Builder request =
        ReadBranchRequest.newBuilder()
            .setNamespace(namespace)
            .setWorkflowId(rollback.getWorkflowId())
            .setTipId(rollback.getLosingTipId());
    if (rollback.hasForkId()) {
      request.setAfterId(rollback.getForkId());
    }
    String condition =
        "if the rollback of %s preceded format version 3, "
            .formatted(TextFormats.formatTime(rollback.getRecordTime()));
    ReadBranchResponse page;
    do {
      page = stub.withDeadlineAfter(CALL_TIMEOUT).readBranch(request.build());
      for (BranchEvent event : page.getEventsList()) {
        describeRisk(event.getEvent(), runQueueName)
            .ifPresent(
                risk ->
                    findings.add(
                        new Finding(false, namespace, rollback.getWorkflowId(), condition + risk)));
      }
      request.setAfterId(page.getNextAfterId());
    } while (page.hasNextAfterId());
  }

  private static Optional<String> describeRisk(HistoryEvent lostEvent, String runQueueName) {
    if (lostEvent.hasActivityTaskFailedEventAttributes()
        || lostEvent.hasActivityTaskTimedOutEventAttributes()) {
      return Optional.of(
          "a failed step runs again, while the steps before it keep their results even if they were compensated.");
    }
    String queueName = lostEvent.getActivityTaskScheduledEventAttributes().getTaskQueue().getName();
    return queueName.isEmpty() || queueName.equals(runQueueName)
        ? Optional.empty()
        : Optional.of(
            "its steps from the first on task queue %s onwards can run again."
                .formatted(queueName));
  }

  private void addBlocker(String workflowId, String description) {
    findings.add(new Finding(true, namespace, workflowId, description));
  }
}
