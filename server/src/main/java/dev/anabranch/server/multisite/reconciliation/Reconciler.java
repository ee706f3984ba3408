package dev.anabranch.server.multisite.reconciliation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.multisite.replication.PeerBranches;
import dev.anabranch.server.partition.FoldFailure;
import dev.anabranch.server.partition.PendingInputs;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.entry.InputLookup;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Brings each dirty workflow up to date: rebuilds its state, re-injects its pending inputs and
 * salvages its pending steps, in that order.
 *
 * <p>The dirty flag is a durable row that commits with whatever made the work necessary. It is
 * deleted only after a whole pass during which the workflow was not flagged again. A standby site
 * keeps the dirty flag while work remains for the active site, and does that work if it activates
 * first.
 */
final class Reconciler {
  private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);
  static final int PASS_COST = 4;

  private static final Duration REPAIR_RETRY_DELAY = Duration.ofSeconds(5);

  private final WorkflowStore store;
  private final PeerBranches peers;
  private final LeaderSession session;
  private final DirtyWorkflows dirtyWorkflows;
  private final PendingInputs pendingInputs;
  private final SignalHolds signalHolds;
  private final BacklogGauges gauges;
  private final ReinjectionWindow window;
  private final Map<WorkflowKey, RunningRebuild> rebuilds = new HashMap<>();
  private long flagWriteCount;

  private record RunningRebuild(Rebuild rebuild, CompletableFuture<Void> finished) {}

  Reconciler(WorkflowStore store, PeerBranches peers) {
    this.peers = peers;
    this.store = store;
    this.session = store.getSession();
    this.pendingInputs = new PendingInputs(store);
    this.gauges = new BacklogGauges(store);
    this.dirtyWorkflows =
        new DirtyWorkflows(store, PartitionTable.RECONCILIATION, this::reconcileWorkflow);
    this.window = new ReinjectionWindow(store, dirtyWorkflows);
    this.signalHolds = new SignalHolds(store, dirtyWorkflows::enqueueWorkflow);
    store.setDeadlineHold(signalHolds::holdsDeadlines);
  }

  void start() {
    store.getQueues().setRebuildRequestHandler(this::expediteRebuild);
    store.setPendingInputDrainer(
        snapshot -> Reinjection.drainBeforeClose(store, pendingInputs, signalHolds, snapshot));
    store.addDecisionHook(
        update -> {
          if (update.awaitsOmittedResult()) {
            dirtyWorkflows.enqueueWorkflow(update.getKey());
          }
          if (update.mayHavePendingInputs()) {
            dirtyWorkflows.prioritizeWorkflow(update.getKey());
          }
        });
    store.addDecisionHook(signalHolds::observeDecision);
    store.addStateListener((change, _) -> window.recordChange(change));
    store.getWriteLease().addWritableListener(_ -> dirtyWorkflows.scanDirtyFlags());
    dirtyWorkflows.scanDirtyFlags();
  }

  void close() {
    gauges.close();
  }

  PendingInputs getPendingInputs() {
    return pendingInputs;
  }

  /** Blocks the workflow until its state is the fold of the winning branch again. */
  void requireRebuild(WorkflowEntry entry) {
    store.getHeads().beginRebuild(entry);
    setDirtyFlag(entry);
  }

  void setDirtyFlag(WorkflowEntry entry) {
    writeDirtyFlag(entry);
    entry.setAwaitsReconciler(true);
    dirtyWorkflows.enqueueWorkflow(entry.getKey());
  }

  void expeditePass(WorkflowKey key) {
    dirtyWorkflows.enqueueWorkflow(key);
    dirtyWorkflows.prioritizeWorkflow(key);
  }

  void quarantineWorkflow(WorkflowEntry entry, String reason, Level logLevel) {
    LOG.atLevel(logLevel).log("Workflow {} is quarantined: {}", entry.getKey(), reason);
    store.getContext().getMetrics().quarantines().increment();
    store.getHeads().beginQuarantine(entry, reason);
    writeDirtyFlag(entry);
    store.getQueues().resumeQueue(entry.getKey());
  }

  /** Notes a transition that has extended the winning branch of a rebuilding workflow. */
  void trackUnfoldedTransition(WorkflowEntry entry, Transition transition) {
    RunningRebuild running = rebuilds.get(entry.getKey());
    if (running != null) {
      running.rebuild().addArrival(transition);
    }
  }

  /** Lets passes keep up with a backlog's stream, so that they find its rows in the caches. */
  CompletableFuture<Void> awaitShortQueue() {
    return dirtyWorkflows.awaitShortQueue();
  }

  /** Deletes the flag of a dirty workflow that has no work left, or else runs another pass. */
  void recheckWorkflow(WorkflowEntry entry) {
    if (entry.isRebuilding()
        || entry.hasSalvageableActivity()
        || PendingInputs.mayHaveRows(entry)) {
      dirtyWorkflows.enqueueWorkflow(entry.getKey());
    } else {
      deleteDirtyFlag(entry);
    }
  }

  /** Returns how many times this session has written a dirty flag. */
  long getFlagWriteCount() {
    return flagWriteCount;
  }

  private void expediteRebuild(WorkflowEntry entry) {
    if (!entry.isRebuilding()) {
      requireRebuild(entry);
    } else if (!entry.getHead().getReconciling()) {
      setDirtyFlag(entry);
    }
    startRebuild(entry).rebuild().expediteRebuild();
  }

  private CompletableFuture<Void> reconcileWorkflow(WorkflowKey key) {
    return store
        .getPacer()
        .acquirePermit(PASS_COST)
        .thenCompose(_ -> store.getCache().useEntry(key, this::rebuildWithReservation))
        .thenCompose(
            tipId ->
                window.runPass(
                    key,
                    () ->
                        Reinjection.drainInputs(
                            store,
                            pendingInputs,
                            signalHolds,
                            key,
                            tipId,
                            this::salvageAndClearDirtyFlag)))
        .thenRun(gauges::scheduleRecount);
  }

  /** A rebuild pins its entry. One that waits for memory must not keep the entry reachable. */
  private CompletableFuture<TransitionId> rebuildWithReservation(WorkflowEntry entry) {
    WorkflowKey key = entry.getKey();
    if (entry.hasUncheckedSteps() && !entry.isRebuilding()) {
      store.getHeads().beginRebuild(entry);
    }
    return entry.isRebuilding() && entry.isLarge()
        ? store.runLargeRebuild(
            entry.getChargedBytes(), () -> store.getCache().useEntry(key, this::rebuildAndGetTip))
        : rebuildAndGetTip(entry);
  }

  private CompletableFuture<TransitionId> rebuildAndGetTip(WorkflowEntry entry) {
    TransitionId tipId = entry.getTree().getWinningTipId();
    WorkflowKey key = entry.getKey();
    boolean hasSteps = entry.hasSalvageableSteps();
    return rebuildIfRequired(entry)
        .thenCompose(
            _ ->
                hasSteps
                    ? store.getCache().useEntry(key, this::prepareSalvage)
                    : completedFuture(null))
        .thenApply(_ -> tipId);
  }

  private CompletableFuture<Void> prepareSalvage(WorkflowEntry entry) {
    WorkflowKey key = entry.getKey();
    return UsedResultScan.removeUsedResults(store, entry, () -> dirtyWorkflows.isDirtyAgain(key))
        .thenCompose(
            _ ->
                store
                    .getCache()
                    .useEntry(key, current -> ResultLoader.loadResults(store, current)));
  }

  private CompletableFuture<Void> rebuildIfRequired(WorkflowEntry entry) {
    // A quarantined workflow is tried again, because the branch or the software can have changed.
    return entry.isRebuilding() && !entry.getHead().getTreeInvalid()
        ? startRebuild(entry).finished().thenCompose(_ -> entry.awaitCommit())
        : entry.awaitCommit();
  }

  private RunningRebuild startRebuild(WorkflowEntry entry) {
    WorkflowKey key = entry.getKey();
    RunningRebuild running = rebuilds.get(key);
    if (running != null) {
      return running;
    }
    RunningRebuild started =
        new RunningRebuild(
            new Rebuild(store, entry, () -> new BranchRepair(store, peers, pendingInputs, entry)),
            new CompletableFuture<>());
    rebuilds.put(key, started);
    String failureReason = store.getFailures().findReasonToSkipRebuild(key);
    entry.pin();
    Futures.handleOrHalt(
        store.getContext().getRuntime(),
        failureReason == null
            ? started.rebuild().start()
            : completedFuture(
                Optional.<FoldFailure>of(new FoldFailure.FailedChange(failureReason))),
        failure -> finishRebuild(entry, started, failure),
        failure -> {
          String message = Failures.reportFailure(key, failure).getStatus().getMessage();
          if (session.isOpen()) {
            finishRebuild(entry, started, Optional.of(new FoldFailure.UnreadableRows(message)));
          }
        });
    return started;
  }

  private void finishRebuild(
      WorkflowEntry entry, RunningRebuild running, Optional<FoldFailure> failure) {
    rebuilds.remove(entry.getKey());
    entry.unpin();
    if (failure.isEmpty()) {
      store.getContext().getMetrics().rebuilds().increment();
      writeDirtyFlag(entry);
      store.getQueues().resumeQueue(entry.getKey());
    } else {
      handleFoldFailure(entry, failure.get());
    }
    running.finished().complete(null);
  }

  private void handleFoldFailure(WorkflowEntry entry, FoldFailure failure) {
    boolean isRetryable = failure instanceof FoldFailure.MissingHistory;
    String reason = failure.formatReason();
    if (!reason.equals(entry.getHead().getQuarantineReason())) {
      NamespaceRecord namespace =
          store.getContext().getDirectory().findById(entry.getKey().namespaceId());
      Level logLevel = isRetryable ? Level.WARN : Level.ERROR;
      // The rows of a deleted namespace vanish during a rebuild.
      quarantineWorkflow(
          entry, reason, namespace != null && namespace.getDeleted() ? Level.DEBUG : logLevel);
    }
    if (isRetryable) {
      session
          .getLoop()
          .schedule(REPAIR_RETRY_DELAY, () -> dirtyWorkflows.enqueueWorkflow(entry.getKey()));
    }
  }

  private CompletableFuture<Void> salvageAndClearDirtyFlag(
      WorkflowEntry entry, InputLookup inputs, boolean isDrained) {
    if (!dirtyWorkflows.isDirtyAgain(entry.getKey())) {
      // A standby can wait long for the active site's copies, with a whole backlog flagged.
      entry.setAwaitsReconciler(false);
      store.getCache().evictIfIdle(entry);
    }
    CompletableFuture<Void> salvage = completedFuture(null);
    if (entry.isQuarantined()) {
      return salvage;
    }
    if (isDrained && !dirtyWorkflows.isDirtyAgain(entry.getKey())) {
      store.getHeads().clearMinPendingOriginId(entry);
    }
    if (entry.hasSalvageableActivity()) {
      if (!store.getWriteLease().isWritable(entry.getKey().namespaceId())
          || signalHolds.tryAwaitTail(entry)) {
        return salvage;
      }
      // Every decision salvages what it can.
      salvage = store.getPipeline().decide(entry, inputs, _ -> true).thenAccept(_ -> {});
    }
    if (isDrained && !dirtyWorkflows.isDirtyAgain(entry.getKey())) {
      deleteDirtyFlag(entry);
    }
    return salvage;
  }

  /** Queues no pass. */
  void writeDirtyFlag(WorkflowEntry entry) {
    store.getHeads().setDirtyFlag(entry);
    flagWriteCount++;
    gauges.scheduleRecount();
  }

  private void deleteDirtyFlag(WorkflowEntry entry) {
    if (entry.getHead().getReconciling()) {
      store.getHeads().clearDirtyFlag(entry);
      pendingInputs.evictWorkflow(entry.getKey());
      signalHolds.removeWorkflow(entry.getKey());
    }
  }
}
