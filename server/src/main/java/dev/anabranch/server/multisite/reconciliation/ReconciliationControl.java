package dev.anabranch.server.multisite.reconciliation;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.LeaderEndpoint;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.reconciliation.DeliverLateSignalRequest;
import dev.anabranch.protocol.reconciliation.DeliverLateSignalResponse;
import dev.anabranch.protocol.reconciliation.DescribeBranchesRequest;
import dev.anabranch.protocol.reconciliation.DescribeBranchesResponse;
import dev.anabranch.protocol.reconciliation.DescribeRolledBackChildRequest;
import dev.anabranch.protocol.reconciliation.ListLateSignalsRequest;
import dev.anabranch.protocol.reconciliation.ListLateSignalsResponse;
import dev.anabranch.protocol.reconciliation.ListRepeatedStepsRequest;
import dev.anabranch.protocol.reconciliation.ListRepeatedStepsResponse;
import dev.anabranch.protocol.reconciliation.ListRollbacksRequest;
import dev.anabranch.protocol.reconciliation.ListRollbacksResponse;
import dev.anabranch.protocol.reconciliation.ReadBranchRequest;
import dev.anabranch.protocol.reconciliation.ReadBranchResponse;
import dev.anabranch.protocol.reconciliation.ReadStepsRequest;
import dev.anabranch.protocol.reconciliation.ReconciliationStatus;
import dev.anabranch.protocol.reconciliation.ReconciliationStatusRequest;
import dev.anabranch.protocol.reconciliation.RetryStepsRequest;
import dev.anabranch.protocol.reconciliation.RetryStepsResponse;
import dev.anabranch.protocol.reconciliation.RolledBackChild;
import dev.anabranch.protocol.reconciliation.WorkflowSteps;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Inspects and drives the reconciliation of any site's partitions, from any node. Thread-safe. */
public final class ReconciliationControl {
  private static final PeerMethod<ListRollbacksRequest, ListRollbacksResponse> LIST_ROLLBACKS =
      createMethod("listRollbacks", ListRollbacksRequest.parser(), ListRollbacksResponse.parser());
  private static final PeerMethod<ListRepeatedStepsRequest, ListRepeatedStepsResponse>
      LIST_REPEATED_STEPS =
          createMethod(
              "listRepeatedSteps",
              ListRepeatedStepsRequest.parser(),
              ListRepeatedStepsResponse.parser());
  private static final PeerMethod<ReadStepsRequest, WorkflowSteps> READ_STEPS =
      createMethod("readSteps", ReadStepsRequest.parser(), WorkflowSteps.parser());
  // Sites of release 0.3.0 know the method by this name.
  private static final PeerMethod<DescribeRolledBackChildRequest, RolledBackChild>
      DESCRIBE_ROLLED_BACK_CHILD =
          createMethod(
              "describeLostChild",
              DescribeRolledBackChildRequest.parser(),
              RolledBackChild.parser());
  private static final PeerMethod<DescribeBranchesRequest, DescribeBranchesResponse>
      DESCRIBE_BRANCHES =
          createMethod(
              "describeBranches",
              DescribeBranchesRequest.parser(),
              DescribeBranchesResponse.parser());
  private static final PeerMethod<ReadBranchRequest, ReadBranchResponse> READ_BRANCH =
      createMethod("readBranch", ReadBranchRequest.parser(), ReadBranchResponse.parser());
  private static final PeerMethod<ReconciliationStatusRequest, ReconciliationStatus> GET_STATUS =
      createMethod(
          "getStatus", ReconciliationStatusRequest.parser(), ReconciliationStatus.parser());
  private static final PeerMethod<ListLateSignalsRequest, ListLateSignalsResponse>
      LIST_LATE_SIGNALS =
          createMethod(
              "listLateSignals", ListLateSignalsRequest.parser(), ListLateSignalsResponse.parser());

  private static final PeerMethod<DeliverLateSignalRequest, DeliverLateSignalResponse>
      DELIVER_LATE_SIGNAL =
          createMethod(
              "deliverLateSignal",
              DeliverLateSignalRequest.parser(),
              DeliverLateSignalResponse.parser());
  private static final PeerMethod<RetryStepsRequest, RetryStepsResponse> RETRY_STEPS =
      createMethod("retrySteps", RetryStepsRequest.parser(), RetryStepsResponse.parser());

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  private final NodeRuntime runtime;
  private final GroupRouter router;
  private final Topology topology;

  public ReconciliationControl(NodeRuntime runtime, GroupRouter router, Topology topology) {
    this.runtime = runtime;
    this.router = router;
    this.topology = topology;
  }

  /** Serves the calls of this class at partition leaders. */
  public static <L extends GroupLeader> void registerMethods(
      LeaderEndpoint<L> endpoint, Function<L, PartitionReconciliation> accessor, NodeClock clock) {
    StepOutcomeCache cache = new StepOutcomeCache(clock);
    endpoint.register(
        LIST_ROLLBACKS, (leader, request) -> accessor.apply(leader).listRollbacks(request, cache));
    endpoint.register(
        DESCRIBE_BRANCHES, (leader, request) -> accessor.apply(leader).describeBranches(request));
    endpoint.register(
        LIST_REPEATED_STEPS,
        (leader, request) -> accessor.apply(leader).listRepeatedSteps(request));
    endpoint.register(
        DESCRIBE_ROLLED_BACK_CHILD,
        (leader, request) -> accessor.apply(leader).describeRolledBackChild(request));
    endpoint.register(READ_STEPS, (leader, request) -> accessor.apply(leader).readSteps(request));
    endpoint.register(READ_BRANCH, (leader, request) -> accessor.apply(leader).readBranch(request));
    endpoint.register(GET_STATUS, (leader, request) -> accessor.apply(leader).getStatus(request));
    endpoint.register(
        LIST_LATE_SIGNALS, (leader, request) -> accessor.apply(leader).listLateSignals(request));
    endpoint.register(
        DELIVER_LATE_SIGNAL,
        (leader, request) -> accessor.apply(leader).deliverLateSignal(request));
    endpoint.register(RETRY_STEPS, (leader, request) -> accessor.apply(leader).retrySteps(request));
  }

  /** Returns the next rollback records of one partition, with their present outcomes. */
  public CompletableFuture<ListRollbacksResponse> listRollbacks(
      String site, int partitionIndex, ListRollbacksRequest request, Duration timeout) {
    GroupId group = GroupId.forPartition(partitionIndex);
    return readReport(site, group, LIST_ROLLBACKS, request, timeout);
  }

  /** Returns one page of the steps of a partition that ran, or may have run, more than once. */
  public CompletableFuture<ListRepeatedStepsResponse> listRepeatedSteps(
      String site, int partitionIndex, ListRepeatedStepsRequest request, Duration timeout) {
    GroupId group = GroupId.forPartition(partitionIndex);
    return readReport(site, group, LIST_REPEATED_STEPS, request, timeout);
  }

  /** Returns the steps and the children of one workflow ID that {@code request} selects. */
  public CompletableFuture<WorkflowSteps> readSteps(
      String site, ReadStepsRequest request, Duration timeout) {
    GroupId group = getGroupId(request.getNamespaceId(), request.getWorkflowId());
    return readReport(site, group, READ_STEPS, request, timeout);
  }

  /** Returns the child of {@code request} with its steps. */
  public CompletableFuture<RolledBackChild> describeRolledBackChild(
      String site, DescribeRolledBackChildRequest request, Duration timeout) {
    GroupId group = getGroupId(request.getNamespaceId(), request.getChild().getWorkflowId());
    return readReport(site, group, DESCRIBE_ROLLED_BACK_CHILD, request, timeout);
  }

  /** Returns the history tree of a workflow ID. */
  public CompletableFuture<DescribeBranchesResponse> describeBranches(
      String site, DescribeBranchesRequest request, Duration timeout) {
    GroupId group = getGroupId(request.getNamespaceId(), request.getWorkflowId());
    return readReport(site, group, DESCRIBE_BRANCHES, request, timeout);
  }

  /** Returns one page of the events of any branch, over all its runs. */
  public CompletableFuture<ReadBranchResponse> readBranch(
      String site, ReadBranchRequest request, Duration timeout) {
    GroupId group = getGroupId(request.getNamespaceId(), request.getWorkflowId());
    return readReport(site, group, READ_BRANCH, request, timeout);
  }

  /** Counts the unfinished work of one partition. */
  public CompletableFuture<ReconciliationStatus> getStatus(
      String site, int partitionIndex, ReconciliationStatusRequest request, Duration timeout) {
    GroupId group = GroupId.forPartition(partitionIndex);
    return router.callLeader(site, group, GET_STATUS, request, timeout);
  }

  /** Returns one page of a partition's late signals, with their payloads. */
  public CompletableFuture<ListLateSignalsResponse> listLateSignals(
      String site, int partitionIndex, ListLateSignalsRequest request, Duration timeout) {
    GroupId group = GroupId.forPartition(partitionIndex);
    return readReport(site, group, LIST_LATE_SIGNALS, request, timeout);
  }

  /** Delivers a late signal, by a reset if no run is open. {@code site} must be active. */
  public CompletableFuture<DeliverLateSignalResponse> deliverLateSignal(
      String site, DeliverLateSignalRequest request, Duration timeout) {
    GroupId group = getGroupId(request.getNamespaceId(), request.getWorkflowId());
    return router.callLeader(site, group, DELIVER_LATE_SIGNAL, request, timeout);
  }

  /**
   * Retries running attempts in one page of a partition's workflows. {@code site} must be active.
   */
  public CompletableFuture<RetryStepsResponse> retrySteps(
      String site, int partitionIndex, RetryStepsRequest request, Duration timeout) {
    GroupId group = GroupId.forPartition(partitionIndex);
    return router.callLeader(site, group, RETRY_STEPS, request, timeout);
  }

  /** A report changes nothing, so the next leader can answer if the first one is replaced. */
  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> readReport(
      String site, GroupId group, PeerMethod<Q, R> method, Q request, Duration timeout) {
    NodeClock clock = runtime.getClock();
    long deadlineNanos = clock.getMonotonicNanos() + timeout.toNanos();
    Supplier<Duration> remainingTime =
        () -> Duration.ofNanos(Math.max(0, deadlineNanos - clock.getMonotonicNanos()));
    return Futures.retryWhileUnavailable(
        runtime.getDataLoops().getFirst(),
        RETRY_INTERVAL,
        remainingTime,
        () -> router.callLeader(site, group, method, request, remainingTime.get()));
  }

  private GroupId getGroupId(String namespaceId, String workflowId) {
    return new WorkflowKey(namespaceId, workflowId).getGroupId(topology.getPartitionCount());
  }

  private static <Q extends MessageLite, R extends MessageLite> PeerMethod<Q, R> createMethod(
      String name, Parser<Q> requestParser, Parser<R> responseParser) {
    return new PeerMethod<>(
        "reconciliation." + name, TrafficClass.DATA, requestParser, responseParser);
  }
}
