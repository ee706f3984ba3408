package dev.anabranch.testkit.check.record;

import com.google.common.collect.ImmutableListMultimap;
import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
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
}
