package dev.anabranch.server.multisite.replication.standby;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.reconciliation.RolledBackInputs;
import dev.anabranch.engine.state.TransitionApplier;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.RunFate;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.replication.BranchPage;
import dev.anabranch.protocol.replication.BranchRequest;
import dev.anabranch.protocol.replication.WorkflowListing;
import dev.anabranch.protocol.replication.WorkflowTailPage;
import dev.anabranch.protocol.replication.WorkflowTailRequest;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.multisite.replication.SnapshotCursor;
import dev.anabranch.server.multisite.replication.TransitionSink;
import dev.anabranch.server.multisite.replication.TransitionSink.NamespaceSnapshotPage;
import dev.anabranch.server.multisite.replication.TransitionSink.StoreResult;
import dev.anabranch.server.partition.FoldedTransition;
import dev.anabranch.server.partition.RunRecords;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.WorkflowWriter;
import dev.anabranch.server.partition.context.PartitionMetrics;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.history.SerializedTransition;
import dev.anabranch.server.partition.pacing.BackgroundPacer;
import dev.anabranch.server.partition.retention.UnlistedWorkflows;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Stores the transitions of other sites in their trees (R2, R5).
 *
 * <p>A transition that extends the winner is applied at once. The {@link ConflictHandler} stores
 * any other. Neither a rebuild nor a quarantine delays the stream: transitions are then stored
 * without being applied.
 */
public final class ReplicatedTransitionStore implements TransitionSink {
  private static final StoreResult STORED = new StoreResult.Stored();
  private static final long CATCH_UP_AGE_MILLIS = 5_000;

  /** Live requests wait behind one batch, and behind one chunk of reads of each partition. */
  private static final int CATCH_UP_BATCH_COST = 16;

  private static final int CATCH_UP_CHUNK_SIZE = 16;
  private static final int LIVE_CHUNK_SIZE = 64;
  private static final int READS_PER_COST_UNIT = 2;

  private final WorkflowStore store;
  private final WorkflowWriter writer;
  private final PartitionMetrics metrics;
  private final ConflictHandler conflictHandler;
  private final PreparedReads preparedReads;
  private final GarbageCollectionFilter garbageCollectionFilter;
  private final Lookahead lookahead = new Lookahead(this::startReads);

  /** Starts full, because a healed link resumes the streams of all partitions at once. */
  private int unpacedCost = CATCH_UP_BATCH_COST;

  public ReplicatedTransitionStore(WorkflowStore store, ConflictHandler conflictHandler) {
    this.store = store;
    this.writer = store.getWriter();
    this.metrics = store.getContext().getMetrics();
    this.conflictHandler = conflictHandler;
    this.preparedReads = new PreparedReads(store);
    this.garbageCollectionFilter = new GarbageCollectionFilter(store);
  }

  @Override
  public void prefetchWorkflows(String namespaceId, List<Transition> transitions) {
    boolean isCatchingUp = !transitions.isEmpty() && isOld(transitions.getFirst());
    lookahead.addTransitions(
        namespaceId, transitions, isCatchingUp ? CATCH_UP_CHUNK_SIZE : LIVE_CHUNK_SIZE);
  }

  @Override
  public StoreResult storeReplicatedTransition(
      String namespaceId, SerializedTransition serialized, boolean hasPriority) {
    Transition transition = serialized.message();
    boolean isCatchingUp = isOld(transition);
    if (!isCatchingUp) {
      unpacedCost = CATCH_UP_BATCH_COST;
    } else if (unpacedCost >= CATCH_UP_BATCH_COST) {
      CompletableFuture<Void> permit =
          hasPriority
              ? store.getPacer().acquirePermit(unpacedCost, Duration.ZERO)
              : store.getPacer().acquirePermit(unpacedCost);
      unpacedCost = 0;
      // Even with the permit at hand, live requests run between any two batches.
      return new StoreResult.Deferred(permit.thenCompose(_ -> conflictHandler.awaitShortQueue()));
    }
    lookahead.advanceTo(transition);
    WorkflowKey key = new WorkflowKey(namespaceId, transition.getWorkflowId());
    WorkflowEntry entry = store.getCache().findEntry(key);
    if (entry == null) {
      return new StoreResult.Deferred(
          store.getCache().useEntry(key, _ -> CompletableFuture.completedFuture(null)));
    }
    StoreResult result =
        garbageCollectionFilter.filterTransition(entry, serialized, this::storeInTree);
    if (result instanceof StoreResult.Stored) {
      metrics.replicatedTransitions().increment();
      if (isCatchingUp) {
        metrics.catchUpTransitions().increment();
        unpacedCost += BackgroundPacer.getCost(1, serialized.bytes().length);
      }
    }
    return result;
  }

  @Override
  public CompletableFuture<NamespaceSnapshotPage> readSnapshotPage(
      String namespaceId, SnapshotCursor cursor, boolean isIncremental, int maxBytes) {
    return NamespaceSnapshotReader.readPage(store, namespaceId, cursor, isIncremental, maxBytes);
  }

  @Override
  public Duration chargeRead(int transitionCount) {
    return Duration.ofNanos(store.getPacer().chargeCost(transitionCount / READS_PER_COST_UNIT));
  }

  @Override
  public CompletableFuture<Void> removeUnlistedWorkflows(
      String namespaceId, WorkflowListing listing) {
    return UnlistedWorkflows.truncateTrees(store, namespaceId, listing);
  }

  @Override
  public CompletableFuture<BranchPage> readBranchPage(BranchRequest request) {
    return BranchPageReader.readPage(store, request);
  }

  @Override
  public CompletableFuture<WorkflowTailPage> readWorkflowTail(WorkflowTailRequest request) {
    return store.readRows(
        new WorkflowKey(request.getNamespaceId(), request.getWorkflowId()),
        rows -> {
          WorkflowTailReader reader = new WorkflowTailReader(rows, request.getAfterId());
          return request.getIsEndOnly() ? reader.readEnd() : reader.readPage();
        });
  }

  @Override
  public CompletableFuture<Boolean> storeFetchedTail(
      WorkflowKey key, List<Transition> transitions) {
    return transitions.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : store
            .getCache()
            .useEntry(
                key,
                entry ->
                    CompletableFuture.completedFuture(
                        conflictHandler.tryStoreFetchedTail(entry, transitions)));
  }

  @Override
  public void handleCompleteTail(WorkflowKey key) {
    conflictHandler.handleCompleteTail(key);
  }

  private boolean isOld(Transition transition) {
    return store.getContext().getWallClockMillis() - transition.getTimestampMillis()
        > CATCH_UP_AGE_MILLIS;
  }

  private StoreResult storeInTree(WorkflowEntry entry, SerializedTransition serialized) {
    Transition transition = serialized.message();
    if (!transition.getPurgedHistory().isEmpty()) {
      return conflictHandler.storePurgeBoundary(entry, transition);
    }
    return switch (entry.getTree().getPlacement(transition.getId(), transition.getParentId())) {
      case DUPLICATE -> STORED;
      case MISSING_PARENT -> {
        if (entry.getHead().getTreeInvalid()) {
          yield conflictHandler.storeOutsideTree(entry, serialized);
        }
        metrics.missingParents().increment();
        if (transition.getRecordsList().stream().anyMatch(TransitionRecord::hasRunStarted)) {
          metrics.earlyRuns().increment();
        }
        yield new StoreResult.ParentMissing();
      }
      case INVALID -> conflictHandler.storeOutsideTree(entry, serialized);
      case EXTENDS_WINNER -> extendWinner(entry, serialized);
      case REPLACES_WINNER -> conflictHandler.replaceWinner(entry, serialized);
      case EXTENDS_LOSER -> conflictHandler.extendLoser(entry, serialized);
    };
  }

  private StoreResult extendWinner(WorkflowEntry entry, SerializedTransition serialized) {
    Transition transition = serialized.message();
    if (!entry.isRebuilding()
        && (store.getFailures().findReason(entry.getKey()) != null
            || conflictHandler.invalidatesLostSteps(entry, transition))) {
      conflictHandler.requireRebuild(entry);
    }
    if (entry.isRebuilding()) {
      writer.storeTransition(entry, serialized);
      conflictHandler.trackUnfoldedTransition(entry, transition);
      return STORED;
    }
    List<String> oldRunIds = new ArrayList<>(Transitions.getDeletedRunIds(transition));
    oldRunIds.remove(transition.getRunId());
    List<RunState> deletedRuns = List.of();
    if (!oldRunIds.isEmpty()) {
      CompletableFuture<List<RunState>> read = readSupersededRuns(entry, transition, oldRunIds);
      if (read.state() != CompletableFuture.State.SUCCESS) {
        return new StoreResult.Deferred(read);
      }
      deletedRuns = read.resultNow();
      preparedReads.removeRead(entry, transition);
    }
    List<RunState> supersededRuns = new ArrayList<>(0);
    WorkflowState state;
    try {
      state = TransitionApplier.apply(entry.getState(), transition, supersededRuns::add);
    } catch (RuntimeException e) {
      // The rebuild meets the same failure, reports it and quarantines the workflow.
      writer.storeTransition(entry, serialized);
      conflictHandler.requireRebuild(entry);
      return STORED;
    }
    boolean hadSalvageableActivity = entry.hasSalvageableActivity();
    writer.appendTransition(
        entry,
        new FoldedTransition(serialized, state, supersededRuns, deletedRuns),
        StateChange.Cause.REPLICATION);
    if (entry.getHead().getReconciling()
        && ((hadSalvageableActivity && !entry.hasSalvageableActivity())
            || !RolledBackInputs.listInputs(transition).isEmpty())) {
      // The active site may have done the work for which this site keeps the dirty flag.
      conflictHandler.recheckWorkflow(entry, transition);
    }
    return STORED;
  }

  private void startReads(String namespaceId, List<Transition> transitions) {
    List<WorkflowKey> keys =
        transitions.stream()
            .map(transition -> new WorkflowKey(namespaceId, transition.getWorkflowId()))
            .toList();
    store.getBackgroundLoads().prefetchEntries(keys);
    for (int index = 0; index < keys.size(); index++) {
      Transition transition = transitions.get(index);
      if (transition.hasParentId()
          && transition.getPurgedHistory().isEmpty()
          && transition.getId().getFailoverVersion()
              != transition.getParentId().getFailoverVersion()) {
        // A failure repeats when the transition is stored, and is reported then.
        Futures.logUnexpectedFailure(
            store
                .getCache()
                .useEntry(
                    keys.get(index),
                    entry -> conflictHandler.prefetchRolledBackRecords(entry, transition)));
      }
    }
  }

  private CompletableFuture<List<RunState>> readSupersededRuns(
      WorkflowEntry entry, Transition transition, List<String> runIds) {
    Branch branch = entry.getTree().getWinningBranch();
    TransitionId boundaryId = entry.getHead().getPurgeBoundaryId();
    return preparedReads.prepareRead(
        entry, transition, rows -> readSupersededRuns(rows, branch, boundaryId, runIds));
  }

  private static List<RunState> readSupersededRuns(
      WorkflowRows rows, Branch branch, TransitionId boundaryId, List<String> runIds) {
    List<RunState> runs = new ArrayList<>();
    for (String runId : runIds) {
      RunRecord record = RunRecords.selectRecord(rows.readRunRecords(runId), branch, boundaryId);
      if (record != null && record.getFate() == RunFate.RUN_FATE_SUPERSEDED) {
        runs.add(record.getRun());
      }
    }
    return runs;
  }
}
