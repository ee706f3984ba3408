package dev.anabranch.server.multisite.reconciliation;

import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.HistoryTree.Placement;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.PurgedHistory;
import dev.anabranch.protocol.reconciliation.RunEventRange;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.multisite.replication.TransitionSink.StoreResult;
import dev.anabranch.server.multisite.replication.standby.ConflictHandler;
import dev.anabranch.server.multisite.replication.standby.PreparedReads;
import dev.anabranch.server.partition.BranchFold;
import dev.anabranch.server.partition.OmittedResults;
import dev.anabranch.server.partition.PendingInputs;
import dev.anabranch.server.partition.RolledBackRuns;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.WorkflowWriter;
import dev.anabranch.server.partition.context.PartitionMetrics;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.history.SerializedTransition;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

/**
 * Stores the replicated transitions that do not simply extend the winning branch (R2).
 *
 * <p>A transition that replaces the winner commits together with the rollback record (R8), the lost
 * inputs (R7), the lost steps, the dirty flag, and either the rebuilt state or the mark that blocks
 * the workflow until it is rebuilt (R4). One that arrives as a loser commits with the same rows for
 * itself.
 */
final class BranchConflictHandler implements ConflictHandler {
  private static final StoreResult STORED = new StoreResult.Stored();

  private final WorkflowStore store;
  private final WorkflowWriter writer;
  private final PartitionMetrics metrics;
  private final Reconciler reconciler;
  private final PendingInputs pendingInputs;
  private final RollbackLog rollbackLog;
  private final PreparedReads preparedReads;
  private final PreparedReads longTailReads;

  /**
   * What a branch switch reads first.
   *
   * @param parentFold for an {@link InlineRebuild}
   * @param revivedRuns the terminations that the site has shown for runs of the new winner
   */
  record PreparedSwitch(
      LosingTailReader tail, @Nullable BranchFold parentFold, List<RunEventRange> revivedRuns) {}

  BranchConflictHandler(WorkflowStore store, Reconciler reconciler, RollbackLog rollbackLog) {
    this.store = store;
    this.writer = store.getWriter();
    this.metrics = store.getContext().getMetrics();
    this.reconciler = reconciler;
    this.pendingInputs = reconciler.getPendingInputs();
    this.rollbackLog = rollbackLog;
    this.preparedReads = new PreparedReads(store);
    this.longTailReads = new PreparedReads(store);
  }

  @Override
  public CompletableFuture<Void> awaitShortQueue() {
    return reconciler.awaitShortQueue();
  }

  @Override
  public void requireRebuild(WorkflowEntry entry) {
    reconciler.requireRebuild(entry);
  }

  @Override
  public boolean invalidatesLostSteps(WorkflowEntry entry, Transition transition) {
    return LegacyStepScan.invalidatesSteps(entry, transition);
  }

  @Override
  public void trackUnfoldedTransition(WorkflowEntry entry, Transition transition) {
    reconciler.trackUnfoldedTransition(entry, transition);
  }

  @Override
  public void recheckWorkflow(WorkflowEntry entry, Transition transition) {
    Transitions.getInputs(transition).forEach(input -> pendingInputs.deleteRow(entry, input));
    reconciler.recheckWorkflow(entry);
  }

  @Override
  public StoreResult replaceWinner(WorkflowEntry entry, SerializedTransition serialized) {
    Transition transition = serialized.message();
    CompletableFuture<PreparedSwitch> read =
        prepareSwitch(entry, transition, entry.getTree().getBranch(transition.getParentId()));
    if (read.state() != CompletableFuture.State.SUCCESS) {
      return new StoreResult.Deferred(read);
    }
    preparedReads.removeRead(entry, transition);
    longTailReads.removeRead(entry, transition);
    TransitionId oldTipId = entry.getTree().getWinningTipId();
    writer.storeTransition(entry, serialized);
    recordSwitch(entry, oldTipId, read.resultNow());
    BranchFold parentFold = read.resultNow().parentFold();
    if (parentFold != null
        && InlineRebuild.tryFinishRebuild(store, entry, parentFold, transition)) {
      reconciler.setDirtyFlag(entry);
    } else {
      reconciler.requireRebuild(entry);
    }
    return STORED;
  }

  @Override
  public StoreResult extendLoser(WorkflowEntry entry, SerializedTransition serialized) {
    Transition transition = serialized.message();
    RolledBackRecords work = new RolledBackRecords(getOmittedResults());
    work.addTransition(transition);
    writer.storeTransition(entry, serialized);
    storeRolledBackRecords(entry, work);
    rollbackLog.recordStrandedTransition(entry, transition);
    RunState run = entry.getState().getRun();
    if (work.getLegacyStepDetector().mayHaveLegacyStepsOf(run)
        || (entry.mayHaveLegacySteps()
            && work.getSteps().stream().anyMatch(step -> step.getRunId().equals(run.getRunId())))) {
      reconciler.requireRebuild(entry);
    } else if (!work.getInputs().isEmpty() || !work.getSteps().isEmpty()) {
      reconciler.setDirtyFlag(entry);
    }
    if (TransitionIds.ORDER.compare(transition.getId(), entry.getHead().getPurgeBoundaryId()) < 0) {
      writer.requestPurge(entry.getKey(), entry.getTree().getWinningTipId());
    }
    metrics.strandedTransitions().increment();
    return STORED;
  }

  /** The log brings the same rows again. A pass drops the inputs that the winner has by then. */
  @Override
  public boolean tryStoreFetchedTail(WorkflowEntry entry, List<Transition> transitions) {
    HistoryTree tree = entry.getTree();
    long version = transitions.getFirst().getId().getFailoverVersion();
    long storedSequence = tree.getLastSequence(version);
    RolledBackRecords work = new RolledBackRecords(new OmittedResults(/* isEnabled= */ false));
    transitions.stream()
        .filter(transition -> transition.getId().getOriginSequence() > storedSequence)
        .forEach(work::addTransition);
    // An omitted result must be in the tree.
    if (storedSequence == 0
        || entry.getSalvageableBytes() >= OmittedResults.MAX_KEPT_BYTES
        || tree.getWinningTipId().getFailoverVersion() <= version
        || work.getLegacyStepDetector().mayHaveLegacyStepsOf(entry.getState().getRun())) {
      return false;
    }
    storeSteps(entry, work);
    work.getInputs().forEach(input -> pendingInputs.writeRow(entry, input));
    reconciler.setDirtyFlag(entry);
    store.getPacer().chargeCost(transitions.size());
    return true;
  }

  @Override
  public void handleCompleteTail(WorkflowKey key) {
    reconciler.expeditePass(key);
  }

  @Override
  public StoreResult storeOutsideTree(WorkflowEntry entry, SerializedTransition serialized) {
    Transition transition = serialized.message();
    writer.writeTransitionRows(entry, serialized);
    if (!entry.getHead().getTreeInvalid()) {
      store.getHeads().invalidateTree(entry);
      reconciler.quarantineWorkflow(
          entry,
          "transition %s with parent %s does not continue the chain of its failover version"
              .formatted(
                  TransitionIds.formatId(transition.getId()),
                  TransitionIds.formatId(transition.getParentId())),
          Level.ERROR);
    }
    return STORED;
  }

  /**
   * The tree gets their IDs even if it has this one, because the rest of a losing tail can follow.
   */
  @Override
  public StoreResult storePurgeBoundary(WorkflowEntry entry, Transition transition) {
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
    CompletableFuture<PreparedSwitch> read =
        prepareSwitch(entry, transition, tree.getWinningBranch());
    if (read.state() != CompletableFuture.State.SUCCESS) {
      return new StoreResult.Deferred(read);
    }
    preparedReads.removeRead(entry, transition);
    longTailReads.removeRead(entry, transition);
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
    purged.getLateSignalsList().forEach(signal -> writer.writeLateSignal(entry, signal));
    writer.requestPurge(entry.getKey(), id);
    recordSwitch(entry, oldTipId, read.resultNow());
    reconciler.requireRebuild(entry);
    return STORED;
  }

  @Override
  public CompletableFuture<?> prefetchRolledBackRecords(
      WorkflowEntry entry, Transition transition) {
    Placement placement =
        entry.getTree().getPlacement(transition.getId(), transition.getParentId());
    return placement == Placement.REPLACES_WINNER
        ? prefetchSwitch(entry, transition, entry.getTree().getBranch(transition.getParentId()))
        : CompletableFuture.completedFuture(null);
  }

  private void recordSwitch(WorkflowEntry entry, TransitionId oldTipId, PreparedSwitch prepared) {
    RolledBackRecords work = prepared.tail().getRecords();
    if (!TransitionIds.isNone(work.getLastId())) {
      storeRolledBackRecords(entry, work);
      rollbackLog.recordSwitch(entry, oldTipId, work.getParts(), prepared.revivedRuns());
      store.getContext().getRollbackCounters(entry.getKey()).branchSwitches().increment();
    }
  }

  private void mergeTree(WorkflowEntry entry, HistoryTree tree, PurgedHistory purged) {
    store.getHeads().extendTree(entry, tree);
    purged.getPendingInputsList().forEach(input -> pendingInputs.writeRow(entry, input));
  }

  private static boolean canAdvanceBoundary(WorkflowEntry entry, TransitionId id) {
    return entry.getTree().getWinningBranch().contains(id)
        && TransitionIds.ORDER.compare(id, entry.getHead().getPurgeBoundaryId()) > 0;
  }

  private void storeRolledBackRecords(WorkflowEntry entry, RolledBackRecords work) {
    storeSteps(entry, work);
    storeInputsAndRuns(entry, work);
  }

  private void storeSteps(WorkflowEntry entry, RolledBackRecords work) {
    if (work.getLegacyStepDetector().mayHaveLegacySteps(entry.getState().getRun())) {
      writer.setLegacySteps(entry, /* hasLegacySteps= */ true);
    }
    if (work.hasTooManyResults()) {
      writer.discardSalvageableSteps(entry, work.getLastId().getFailoverVersion());
    }
    work.getSteps().forEach(step -> writer.addSalvageableStep(entry, step));
  }

  /** The flag lets a later leader delete the rows if the switch never follows. */
  private void stagePage(WorkflowEntry entry, RolledBackRecords work) {
    storeInputsAndRuns(entry, work);
    rollbackLog.stageParts(entry.getKey(), work.getParts());
    reconciler.writeDirtyFlag(entry);
  }

  private void storeInputsAndRuns(WorkflowEntry entry, RolledBackRecords work) {
    writer.writeRunRecords(entry, work.getRuns());
    work.getInputs().forEach(input -> pendingInputs.writeRow(entry, input));
    work.getOccurrencesByInputId()
        .forEach(
            (inputId, occurrence) ->
                pendingInputs.addKnownOccurrence(entry.getKey(), inputId, occurrence));
  }

  private CompletableFuture<PreparedSwitch> prepareSwitch(
      WorkflowEntry entry, Transition transition, Branch newBranch) {
    CompletableFuture<PreparedSwitch> read = prefetchSwitch(entry, transition, newBranch);
    if (read.state() != CompletableFuture.State.SUCCESS || read.resultNow().tail().isComplete()) {
      return read;
    }
    LosingTailReader tail = createTailReader(entry, newBranch);
    CompletableFuture<PreparedSwitch> longRead =
        longTailReads.prepareResult(
            entry,
            transition,
            () ->
                tail.readTail(store, pendingInputs, this::stagePage)
                    .thenApply(
                        _ -> new PreparedSwitch(tail, null, read.resultNow().revivedRuns())));
    if (longRead.state() != CompletableFuture.State.SUCCESS
        || longRead.resultNow().tail().isComplete()) {
      return longRead;
    }
    longTailReads.removeRead(entry, transition);
    return prepareSwitch(entry, transition, newBranch);
  }

  private OmittedResults getOmittedResults() {
    return OmittedResults.forDeployment(store.getContext());
  }

  private LosingTailReader createTailReader(WorkflowEntry entry, Branch newBranch) {
    Branch oldBranch = entry.getTree().getWinningBranch();
    return new LosingTailReader(
        entry.getKey(),
        oldBranch,
        oldBranch.findForkPoint(newBranch),
        entry.getHead().getPurgeBoundaryId(),
        getOmittedResults());
  }

  private CompletableFuture<PreparedSwitch> prefetchSwitch(
      WorkflowEntry entry, Transition transition, Branch newBranch) {
    LosingTailReader tail = createTailReader(entry, newBranch);
    Branch oldBranch = entry.getTree().getWinningBranch();
    // The fold shares the store's lookup of the history with the scan of the losing transitions.
    boolean foldsToParent =
        transition.getPurgedHistory().isEmpty()
            && transition.hasParentId()
            && InlineRebuild.isApplicable(store, entry);
    return preparedReads.prepareRead(
        entry,
        transition,
        rows -> {
          tail.prefetchTail(rows);
          return new PreparedSwitch(
              tail,
              foldsToParent ? InlineRebuild.foldToParent(rows, newBranch) : null,
              RolledBackRuns.listRevivedRuns(rows, oldBranch, newBranch));
        });
  }
}
