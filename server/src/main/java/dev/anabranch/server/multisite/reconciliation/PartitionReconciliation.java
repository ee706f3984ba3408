package dev.anabranch.server.multisite.reconciliation;

import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.runtime.BoundedMap;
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
import dev.anabranch.server.multisite.replication.PeerBranches;
import dev.anabranch.server.multisite.replication.TransitionSink;
import dev.anabranch.server.multisite.replication.standby.ReplicatedTransitionStore;
import dev.anabranch.server.partition.DroppedInputDeletions;
import dev.anabranch.server.partition.LateSignals;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The reconciliation of one partition during one leader session. Confined to its loop. */
public final class PartitionReconciliation {
  private static final int MAX_EMPTY_SCAN_COUNT = 64;

  private final WorkflowStore store;
  private final Reconciler reconciler;
  private final TransitionSink transitionSink;
  private final StatusCache statusCache;
  private final StalledSteps stalledSteps;

  /** By namespace ID. Repeating such a scan would skip the tombstones of a whole backlog again. */
  private final Map<String, Long> flagWriteCountsAtEmptyScan =
      BoundedMap.createFifoMap(MAX_EMPTY_SCAN_COUNT);

  /** {@code lastRollbackSequence} is the result of {@link #readLastRollbackSequence}. */
  public PartitionReconciliation(
      WorkflowStore store, PeerBranches peers, long lastRollbackSequence) {
    this.store = store;
    this.reconciler = new Reconciler(store, peers);
    this.statusCache =
        new StatusCache(store.getContext().getRuntime().getClock(), StatusReport::readStatus);
    this.transitionSink =
        new ReplicatedTransitionStore(
            store,
            new BranchConflictHandler(
                store, reconciler, new RollbackLog(store, lastRollbackSequence)));
    this.stalledSteps = new StalledSteps(store);
    store.addStateListener(stalledSteps);
    store.getWriter().setTransitionListener(new ReportIndexer(store)::indexTransition);
  }

  public static long readLastRollbackSequence(GroupReader reader) {
    return RollbackLog.readLastSequence(reader);
  }

  /** Resumes the work that earlier sessions left unfinished. */
  public void start() {
    reconciler.start();
    stalledSteps.start();
  }

  public void close() {
    reconciler.close();
    stalledSteps.close();
  }

  public TransitionSink getTransitionSink() {
    return transitionSink;
  }

  CompletableFuture<ListRollbacksResponse> listRollbacks(
      ListRollbacksRequest request, StepOutcomeCache cache) {
    return readLongReport(reader -> new RollbackReport(reader, request, cache).readPage());
  }

  public CompletableFuture<ListRepeatedStepsResponse> listRepeatedSteps(
      ListRepeatedStepsRequest request) {
    return readLongReport(reader -> new RepeatedStepReport(reader, request).readPage());
  }

  public CompletableFuture<WorkflowSteps> readSteps(ReadStepsRequest request) {
    WorkflowKey key = new WorkflowKey(request.getNamespaceId(), request.getWorkflowId());
    long reclamationMillis =
        store.getContext().getWallClockMillis()
            - store.getContext().getOptions().tombstoneRetention().toMillis();
    return readLongReport(
        reader ->
            StepHistory.readSelectedSteps(
                new WorkflowRows(reader, key), request, reclamationMillis));
  }

  public CompletableFuture<RolledBackChild> describeRolledBackChild(
      DescribeRolledBackChildRequest request) {
    WorkflowKey key = new WorkflowKey(request.getNamespaceId(), request.getChild().getWorkflowId());
    return readLongReport(
        reader -> StepHistory.readChildSteps(new WorkflowRows(reader, key), request.getChild()));
  }

  public CompletableFuture<DescribeBranchesResponse> describeBranches(
      DescribeBranchesRequest request) {
    WorkflowKey key = new WorkflowKey(request.getNamespaceId(), request.getWorkflowId());
    return readReport(reader -> new BranchReport(new WorkflowRows(reader, key)).describeTree());
  }

  public CompletableFuture<ReadBranchResponse> readBranch(ReadBranchRequest request) {
    WorkflowKey key = new WorkflowKey(request.getNamespaceId(), request.getWorkflowId());
    return readReport(
        reader -> new BranchReport(new WorkflowRows(reader, key)).readBranch(request));
  }

  public CompletableFuture<ReconciliationStatus> getStatus(ReconciliationStatusRequest request) {
    String namespaceId = request.getNamespaceId();
    long flagWriteCount = reconciler.getFlagWriteCount();
    Function<GroupReader, ReconciliationStatus> query =
        flagWriteCountsAtEmptyScan.getOrDefault(namespaceId, -1L) == flagWriteCount
            ? reader -> StatusReport.countUndeliveredInputs(reader, namespaceId)
            : reader -> statusCache.readStatus(reader, namespaceId);
    return store
        .getSession()
        .confirmLeadership()
        .thenCompose(_ -> store.getSession().readBulk(query))
        .thenApply(
            status -> {
              if (status.getReconcilingCount() == 0 && status.getPendingInputCount() == 0) {
                flagWriteCountsAtEmptyScan.put(namespaceId, flagWriteCount);
              }
              return StatusReport.addFailedWorkflows(
                  status, store.getFailures().listReasons(namespaceId));
            });
  }

  public CompletableFuture<ListLateSignalsResponse> listLateSignals(
      ListLateSignalsRequest request) {
    long nowMillis = store.getContext().getWallClockMillis();
    return readReport(
        reader -> {
          ListLateSignalsResponse.Builder page = LateSignals.readPage(reader, request).toBuilder();
          if (request.getPageToken().isEmpty()) {
            DroppedInputDeletions.findGap(reader, request.getNamespaceId(), nowMillis)
                .ifPresent(page::addGaps);
          }
          return page.build();
        });
  }

  public CompletableFuture<DeliverLateSignalResponse> deliverLateSignal(
      DeliverLateSignalRequest request) {
    return LateSignals.deliverSignal(store, request);
  }

  public CompletableFuture<RetryStepsResponse> retrySteps(RetryStepsRequest request) {
    return new StepRetries(store, request).retryPage();
  }

  private <T> CompletableFuture<T> readLongReport(Function<GroupReader, T> query) {
    return store
        .getSession()
        .confirmLeadership()
        .thenCompose(_ -> store.runReport(() -> store.getSession().readBulk(query)));
  }

  private <T> CompletableFuture<T> readReport(Function<GroupReader, T> query) {
    return store
        .getSession()
        .confirmLeadership()
        .thenCompose(_ -> store.runReport(() -> store.getSession().read(query)));
  }
}
