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
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.reconciliation.ReconciliationStatus;
import dev.anabranch.protocol.reconciliation.ReportGap;
import dev.anabranch.protocol.reconciliation.ReportGapKind;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.protocol.replication.PeerLag;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Finds what an upgrade would affect in one namespace, with calls that every release serves. */
final class UpgradeChecker {
  private static final long MAX_LAG_MILLIS = 5_000;

  private final AdminServiceBlockingStub stub;
  private final String namespace;
  private final Set<Finding> findings = new LinkedHashSet<>();

  /** {@code workflowId} is empty if the finding concerns the whole namespace. */
  record Finding(String namespace, String workflowId, String description) {}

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
  }

  private void addBlocker(String workflowId, String description) {
    findings.add(new Finding(namespace, workflowId, description));
  }
}
