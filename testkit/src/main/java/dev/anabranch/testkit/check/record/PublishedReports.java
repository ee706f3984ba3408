package dev.anabranch.testkit.check.record;

import com.google.common.collect.ImmutableListMultimap;
import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.testkit.client.DeploymentReports;
import java.time.Instant;
import java.util.List;
import java.util.Set;

/**
 * What AdminService reported after the sites had converged.
 *
 * @param namespace the failovers, their lag windows and each partition's activations
 * @param rollbacksByWorkflowId the rollback records of all sites
 * @param lateSignalPayloads the signals that are reported as having found no run
 */
public record PublishedReports(
    DescribeNamespaceResponse namespace,
    ImmutableListMultimap<String, SiteRollback> rollbacksByWorkflowId,
    Set<String> lateSignalPayloads) {

  /** A rollback record, and the site that reported it. */
  public record SiteRollback(String site, RollbackRecord rollback) {}

  /** Returns the control operations that a site reports as acknowledged and rolled back. */
  public List<RolledBackInput> listDroppedInputs(String workflowId) {
    return rollbacksByWorkflowId.get(workflowId).stream()
        .flatMap(reported -> reported.rollback().getInputsList().stream())
        .filter(input -> input.getOutcome() == InputOutcome.INPUT_OUTCOME_DROPPED)
        .distinct()
        .toList();
  }

  /** Returns the records that all sites have written since {@code startTime}, by workflow ID. */
  public static ImmutableListMultimap<String, SiteRollback> readRollbacks(
      DeploymentReports reports, Instant startTime) {
    ImmutableListMultimap.Builder<String, SiteRollback> rollbacks = ImmutableListMultimap.builder();
    for (String site : reports.sites()) {
      reports
          .listRollbacks(
              site, rollback -> rollback.getRecordTime().getSeconds() >= startTime.getEpochSecond())
          .forEach(
              rollback ->
                  rollbacks.put(rollback.getWorkflowId(), new SiteRollback(site, rollback)));
    }
    return rollbacks.build();
  }
}
