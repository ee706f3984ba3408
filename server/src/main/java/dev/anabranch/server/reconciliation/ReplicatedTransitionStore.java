package dev.anabranch.server.reconciliation;

import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.HistoryTree.Placement;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.TransitionApplier;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.PurgedHistory;
import dev.anabranch.protocol.partition.RunFate;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.replication.BranchPage;
import dev.anabranch.protocol.replication.BranchRequest;
import dev.anabranch.protocol.replication.WorkflowListing;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.partition.BackgroundPacer;
import dev.anabranch.server.partition.FoldedTransition;
import dev.anabranch.server.partition.PartitionMetrics;
import dev.anabranch.server.partition.RunRecords;
import dev.anabranch.server.partition.StateChange;
import dev.anabranch.server.partition.WorkflowEntry;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.WorkflowWriter;
import dev.anabranch.server.replication.SerializedTransition;
import dev.anabranch.server.replication.SnapshotCursor;
import dev.anabranch.server.replication.TransitionSink;
import dev.anabranch.server.retention.UnlistedWorkflows;
import dev.anabranch.server.store.WorkflowKey;
import dev.anabranch.server.store.WorkflowRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Stores the transitions of other sites in their trees (R2, R5).
 *
 * <p>A transition that extends the winner is applied at once. One that replaces the winner commits
 * together with the rollback record (R8), the lost inputs (R7), the lost steps, and the dirty flag
 * that blocks the workflow until it is rebuilt (R4). One that arrives as a loser commits with the
 * same rows for itself. Neither a rebuild nor a quarantine delays the stream: transitions are then
 * stored without being applied.
 */
final class ReplicatedTransitionStore implements TransitionSink {
  private static final StoreResult STORED = new StoreResult.Stored();
  private static final long CATCH_UP_AGE_MILLIS = 5_000;
  private static final int CATCH_UP_BATCH_COST = 64;
  private static final int READS_PER_COST_UNIT = 2;

  private final WorkflowStore store;
  private final WorkflowWriter writer;
  private final PartitionMetrics metrics;
  private final Reconciler reconciler;
  private final PendingInputs pendingInputs;
  private final RollbackLog rollbackLog;
  private final PreparedReads preparedReads;
  private final GarbageCollectionFilter garbageCollectionFilter;
  private final Lookahead lookahead = new Lookahead(this::startReads);
  private int unpacedCost;

  ReplicatedTransitionStore(WorkflowStore store, Reconciler reconciler, RollbackLog rollbackLog) {
    this.store = store;
    this.writer = store.getWriter();
    this.metrics = store.getContext().getMetrics();
    this.reconciler = reconciler;
    this.pendingInputs = reconciler.getPendingInputs();
    this.rollbackLog = rollbackLog;
    this.preparedReads = new PreparedReads(store);
    this.garbageCollectionFilter = new GarbageCollectionFilter(store);
  }

  @Override
  public void prefetchWorkflows(String namespaceId, List<Transition> transitions) {
    lookahead.addTransitions(namespaceId, transitions);
  }

  @Override
  public StoreResult storeReplicatedTransition(
      String namespaceId, SerializedTransition serialized) {
    Transition transition = serialized.message();
    if (unpacedCost >= CATCH_UP_BATCH_COST) {
      CompletableFuture<Void> permit = store.getPacer().acquirePermit(unpacedCost);
      unpacedCost = 0;
      // Even with the permit at hand, live requests run between any two batches.
      return new StoreResult.Deferred(permit.thenCompose(_ -> reconciler.awaitShortQueue()));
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
      long ageMillis = store.getContext().getWallClockMillis() - transition.getTimestampMillis();
      if (ageMillis > CATCH_UP_AGE_MILLIS) {
        unpacedCost += BackgroundPacer.getCost(1, serialized.bytes().length);
      }
    }
    return result;
  }

  @Override
  public CompletableFuture<NamespaceSnapshotPage> readSnapshotPage(
      String namespaceId, SnapshotCursor cursor, boolean isIncremental) {
    return NamespaceSnapshotReader.readPage(store, namespaceId, cursor, isIncremental);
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

  private StoreResult storeInTree(WorkflowEntry entry, SerializedTransition serialized) {
    Transition transition = serialized.message();
    if (!transition.getPurgedHistory().isEmpty()) {
      return storePurgeBoundary(entry, transition);
    }
    return switch (entry.getTree().getPlacement(transition.getId(), transition.getParentId())) {
      case DUPLICATE -> STORED;
      case MISSING_PARENT -> {
        if (entry.getHead().getTreeInvalid()) {
          yield storeOutsideTree(entry, serialized);
        }
        metrics.missingParents().increment();
        if (transition.getRecordsList().stream().anyMatch(TransitionRecord::hasRunStarted)) {
          metrics.earlyRuns().increment();
        }
        yield new StoreResult.ParentMissing();
      }
      case INVALID -> storeOutsideTree(entry, serialized);
      case EXTENDS_WINNER -> extendWinner(entry, serialized);
      case REPLACES_WINNER -> replaceWinner(entry, serialized);
      case EXTENDS_LOSER -> extendLoser(entry, serialized);
    };
  }

  private StoreResult extendWinner(WorkflowEntry entry, SerializedTransition serialized) {
    Transition transition = serialized.message();
    if (entry.isRebuilding()) {
      writer.storeTransition(entry, serialized);
      reconciler.trackUnfoldedTransition(entry, transition);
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
      reconciler.requireRebuild(entry);
      return STORED;
    }
    boolean hadSalvageableActivity = entry.hasSalvageableActivity();
    writer.appendTransition(
        entry,
        new FoldedTransition(serialized, state, supersededRuns, deletedRuns),
        StateChange.Cause.REPLICATION);
    if (entry.getHead().getReconciling()
        && ((hadSalvageableActivity && !entry.hasSalvageableActivity())
            || !Transitions.getInputIds(transition).isEmpty())) {
      // The active site may have done the work for which this site keeps the dirty flag.
      Transitions.getInputs(transition)
          .forEach(input -> pendingInputs.deleteRow(entry.getKey(), input));
      reconciler.recheckWorkflow(entry.getKey());
    }
    return STORED;
  }

  private StoreResult replaceWinner(WorkflowEntry entry, SerializedTransition serialized) {
    Transition transition = serialized.message();
    CompletableFuture<RolledBackRecords> read =
        readRolledBackRecords(
            entry, transition, entry.getTree().getBranch(transition.getParentId()));
    if (read.state() != CompletableFuture.State.SUCCESS) {
      return new StoreResult.Deferred(read);
    }
    preparedReads.removeRead(entry, transition);
    TransitionId oldTipId = entry.getTree().getWinningTipId();
    writer.storeTransition(entry, serialized);
    switchBranch(entry, oldTipId, read.resultNow());
    return STORED;
  }

  private void switchBranch(WorkflowEntry entry, TransitionId oldTipId, RolledBackRecords work) {
    if (work.getSummary().getTransitionCount() > 0) {
      storeRolledBackRecords(entry, work);
      rollbackLog.recordSwitch(entry, oldTipId, work);
      metrics.branchSwitches().increment();
    }
    reconciler.requireRebuild(entry);
  }

  /**
   * Stores a transition of a namespace snapshot whose sender has freed the transitions before it.
   * The tree gets their IDs even if it has this one, because the rest of a losing tail can follow.
   */
  private StoreResult storePurgeBoundary(WorkflowEntry entry, Transition transition) {
    TransitionId id = transition.getId();
    PurgedHistory purged =
        StoredRows.parseRow(PurgedHistory.parser(), transition.getPurgedHistory().toByteArray());
    HistoryTree tree = entry.getTree().merge(new HistoryTree(purged.getSegmentsList()));
    if (tree.getSegments().equals(entry.getTree().getSegments())) {
      return STORED;
    }

    if (entry.getTree().contains(id) && !canAdvanceBoundary(entry, id)) {
      mergeTree(entry, tree, purged);
      reconciler.setDirtyFlag(entry);
      return STORED;
    }
    CompletableFuture<RolledBackRecords> read =
        readRolledBackRecords(entry, transition, tree.getWinningBranch());
    if (read.state() != CompletableFuture.State.SUCCESS) {
      return new StoreResult.Deferred(read);
    }
    preparedReads.removeRead(entry, transition);
    TransitionId oldTipId = entry.getTree().getWinningTipId();
    mergeTree(entry, tree, purged);
    store.getHeads().adoptPurgeBoundary(entry, purged.getState());
    purged
        .getInputsList()
        .forEach(
            input -> writer.writeInputOccurrence(entry, input.getInputId(), input.getOccurrence()));

    writer.writeTransitionRows(
        entry,
        SerializedTransition.serializeMessage(transition.toBuilder().clearPurgedHistory().build()));
    writer.requestPurge(entry.getKey(), id);
    switchBranch(entry, oldTipId, read.resultNow());
    return STORED;
  }

  private void mergeTree(WorkflowEntry entry, HistoryTree tree, PurgedHistory purged) {
    store.getHeads().extendTree(entry, tree);
    purged.getPendingInputsList().forEach(input -> pendingInputs.writeRow(entry, input));
  }

  private static boolean canAdvanceBoundary(WorkflowEntry entry, TransitionId id) {
    return entry.getTree().getWinningBranch().contains(id)
        && TransitionIds.ORDER.compare(id, entry.getHead().getPurgeBoundaryId()) > 0;
  }

  private StoreResult extendLoser(WorkflowEntry entry, SerializedTransition serialized) {
    Transition transition = serialized.message();
    RolledBackRecords work = new RolledBackRecords();
    work.addTransition(transition);
    writer.storeTransition(entry, serialized);
    storeRolledBackRecords(entry, work);
    rollbackLog.recordStrandedTransition(entry, transition);
    if (!work.getInputs().isEmpty() || !work.getSteps().isEmpty()) {
      reconciler.setDirtyFlag(entry);
    }
    if (TransitionIds.ORDER.compare(transition.getId(), entry.getHead().getPurgeBoundaryId()) < 0) {
      writer.requestPurge(entry.getKey(), entry.getTree().getWinningTipId());
    }
    metrics.strandedTransitions().increment();
    return STORED;
  }

  private StoreResult storeOutsideTree(WorkflowEntry entry, SerializedTransition serialized) {
    Transition transition = serialized.message();
    writer.writeTransitionRows(entry, serialized);
    if (!entry.getHead().getTreeInvalid()) {
      store.getHeads().invalidateTree(entry);
      reconciler.quarantineWorkflow(
          entry,
          "transition %s with parent %s does not continue the chain of its failover version"
              .formatted(
                  TransitionIds.formatId(transition.getId()),
                  TransitionIds.formatId(transition.getParentId())));
    }
    return STORED;
  }

  private void storeRolledBackRecords(WorkflowEntry entry, RolledBackRecords work) {
    writer.writeRunRecords(entry, work.getRuns());
    work.getSteps().forEach(step -> writer.addSalvageableStep(entry, step));
    work.getInputs().forEach(input -> pendingInputs.writeRow(entry, input));
  }

  private void startReads(String namespaceId, List<Transition> transitions) {
    List<WorkflowKey> keys =
        transitions.stream()
            .map(transition -> new WorkflowKey(namespaceId, transition.getWorkflowId()))
            .toList();
    store.getCache().prefetchEntries(keys);
    for (int index = 0; index < keys.size(); index++) {
      Transition transition = transitions.get(index);
      if (transition.hasParentId()
          && transition.getPurgedHistory().isEmpty()
          && transition.getId().getFailoverVersion()
              != transition.getParentId().getFailoverVersion()) {
        // A failure repeats when the transition is stored, and is reported then.
        store
            .getCache()
            .useEntry(keys.get(index), entry -> prefetchRolledBackRecords(entry, transition));
      }
    }
  }

  private CompletableFuture<RolledBackRecords> prefetchRolledBackRecords(
      WorkflowEntry entry, Transition transition) {
    Placement placement =
        entry.getTree().getPlacement(transition.getId(), transition.getParentId());
    return placement == Placement.REPLACES_WINNER
        ? readRolledBackRecords(
            entry, transition, entry.getTree().getBranch(transition.getParentId()))
        : CompletableFuture.completedFuture(new RolledBackRecords());
  }

  private CompletableFuture<RolledBackRecords> readRolledBackRecords(
      WorkflowEntry entry, Transition transition, Branch newBranch) {
    Branch oldBranch = entry.getTree().getWinningBranch();
    TransitionId forkId = oldBranch.findForkPoint(newBranch);
    return preparedReads.prepareRead(
        entry,
        transition,
        rows -> {
          RolledBackRecords work = new RolledBackRecords();
          rows.scanTransitions(oldBranch.getRangesAfter(forkId), work::addTransition);
          return work;
        });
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
