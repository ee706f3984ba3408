package dev.anabranch.server.api.admin;

import com.google.common.collect.Iterables;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.protocol.admin.SiteRole;
import dev.anabranch.protocol.lease.LeaseStatus;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.reconciliation.ReconciliationStatus;
import dev.anabranch.protocol.reconciliation.ReconciliationStatusRequest;
import dev.anabranch.protocol.reconciliation.ReportGap;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.server.multisite.failover.FailoverClient;
import dev.anabranch.server.multisite.reconciliation.ReconciliationControl;
import dev.anabranch.server.multisite.replication.ReplicationControl;
import dev.anabranch.server.namespace.Authority;
import dev.anabranch.server.namespace.NamespaceAuthority;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Describes a namespace from the local site alone. What does not answer is reported as missing. */
final class NamespaceReporter {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_QUARANTINED_WORKFLOW_COUNT = 100;

  private final NodeClock clock;
  private final Topology topology;
  private final NamespaceAuthority authority;
  private final FailoverClient failoverClient;
  private final ReplicationControl replication;
  private final ReconciliationControl reconciliation;

  NamespaceReporter(
      NodeClock clock,
      Topology topology,
      NamespaceAuthority authority,
      FailoverClient failoverClient,
      ReplicationControl replication,
      ReconciliationControl reconciliation) {
    this.clock = clock;
    this.topology = topology;
    this.authority = authority;
    this.failoverClient = failoverClient;
    this.replication = replication;
    this.reconciliation = reconciliation;
  }

  CompletableFuture<DescribeNamespaceResponse> describeNamespace(
      NamespaceRecord namespace, boolean includePartitions) {
    String site = topology.getLocalNode().site();
    int partitionCount = topology.getPartitionCount();
    DescribeNamespaceResponse.Builder response =
        DescribeNamespaceResponse.newBuilder()
            .setNamespace(namespace)
            .setSite(site)
            .setDeploymentFormatVersion(failoverClient.getFormatVersion())
            .addAllDrainedSites(failoverClient.listDrainedSites(namespace))
            .setRole(getRole(namespace))
            .setPartitionCount(partitionCount);
    CompletableFuture<Optional<LeaseStatus>> lease =
        namespace.getReplicated()
            ? ignoreFailure(failoverClient.getLeaseStatus(CALL_TIMEOUT))
            : CompletableFuture.completedFuture(Optional.empty());
    return readPartitions(namespace)
        .thenCombine(
            lease,
            (partitions, leaseStatus) -> {
              leaseStatus.ifPresent(response::setLease);
              addPartitions(response, partitions);
              return includePartitions ? response : response.clearPartitions();
            })
        .thenCombine(
            ignoreFailure(getReconciliationStatus(site, namespace)),
            (description, status) -> {
              status.ifPresent(description::setReconciliation);
              return description.build();
            });
  }

  /** Returns why a report that is read afterwards can be incomplete. */
  CompletableFuture<List<ReportGap>> listReportGaps(NamespaceRecord namespace) {
    return readPartitions(namespace)
        .thenApply(
            statuses ->
                summarizeStatuses(namespace, statuses)
                    .listGaps(getRole(namespace), clock.getWallClockMillis()));
  }

  private CompletableFuture<List<Optional<PartitionStatus>>> readPartitions(
      NamespaceRecord namespace) {
    String site = topology.getLocalNode().site();
    return Futures.collectAll(
        IntStream.range(0, topology.getPartitionCount())
            .mapToObj(index -> replication.getStatus(site, index, namespace.getId(), CALL_TIMEOUT))
            .map(NamespaceReporter::ignoreFailure)
            .toList());
  }

  private static ReplicationSummary summarizeStatuses(
      NamespaceRecord namespace, List<Optional<PartitionStatus>> statuses) {
    return new ReplicationSummary(
        namespace, statuses.stream().flatMap(Optional::stream).toList(), statuses.size());
  }

  private CompletableFuture<ReconciliationStatus> getReconciliationStatus(
      String site, NamespaceRecord namespace) {
    ReconciliationStatusRequest request =
        ReconciliationStatusRequest.newBuilder().setNamespaceId(namespace.getId()).build();
    return Futures.collectAll(
            IntStream.range(0, topology.getPartitionCount())
                .mapToObj(index -> reconciliation.getStatus(site, index, request, CALL_TIMEOUT))
                .toList())
        .thenApply(
            statuses ->
                statuses.stream()
                    .reduce(
                        ReconciliationStatus.getDefaultInstance(), NamespaceReporter::addStatuses));
  }

  private static ReconciliationStatus addStatuses(
      ReconciliationStatus total, ReconciliationStatus part) {
    return total.toBuilder()
        .setReconcilingCount(total.getReconcilingCount() + part.getReconcilingCount())
        .setRebuildingCount(total.getRebuildingCount() + part.getRebuildingCount())
        .setPendingInputCount(total.getPendingInputCount() + part.getPendingInputCount())
        .setLateSignalCount(total.getLateSignalCount() + part.getLateSignalCount())
        .setDroppedInputCount(total.getDroppedInputCount() + part.getDroppedInputCount())
        .setQuarantinedCount(total.getQuarantinedCount() + part.getQuarantinedCount())
        .addAllQuarantinedWorkflows(
            Iterables.limit(
                part.getQuarantinedWorkflowsList(),
                MAX_QUARANTINED_WORKFLOW_COUNT - total.getQuarantinedWorkflowsCount()))
        .build();
  }

  private static void addPartitions(
      DescribeNamespaceResponse.Builder response, List<Optional<PartitionStatus>> statuses) {
    IntStream.range(0, statuses.size())
        .filter(index -> statuses.get(index).isEmpty())
        .forEach(response::addUnavailablePartitions);
    ReplicationSummary summary = summarizeStatuses(response.getNamespace(), statuses);
    List<PartitionStatus> partitions = summary.partitions();
    response
        .addAllPartitions(partitions)
        .setWritablePartitionCount(
            (int) partitions.stream().filter(PartitionStatus::getWritable).count())
        .setConfirmationStalledPartitionCount(
            (int) partitions.stream().filter(PartitionStatus::getConfirmationStalled).count())
        .setRecoveringPartitionCount(
            (int) partitions.stream().filter(PartitionStatus::getRecovering).count())
        .addAllAwaitedSites(
            partitions.stream()
                .flatMap(partition -> partition.getAwaitedSitesList().stream())
                .distinct()
                .toList())
        .addAllLags(summary.listLags())
        .addAllWindows(summary.listWindows());
  }

  private SiteRole getRole(NamespaceRecord namespace) {
    return switch (authority.getAuthority(namespace.getId())) {
      case Authority.Active _ -> SiteRole.SITE_ROLE_ACTIVE;
      case Authority.Standby _ -> SiteRole.SITE_ROLE_STANDBY;
      case Authority.Unconfirmed _ -> SiteRole.SITE_ROLE_UNCONFIRMED;
    };
  }

  private static <T> CompletableFuture<Optional<T>> ignoreFailure(CompletableFuture<T> call) {
    return call.handle((result, _) -> Optional.ofNullable(result));
  }
}
