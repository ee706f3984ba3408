package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.VerifyException;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.partition.RunRecord;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.BranchFold;
import dev.anabranch.server.partition.LateSignals;
import dev.anabranch.server.partition.RunRecordScan;
import dev.anabranch.server.partition.RunRecords;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.store.RepetitionRisk;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Frees the rows of one workflow's deleted runs at this site.
 *
 * <p>A deletion is a transition, and can lose like any other. So its rows stay until a transition
 * of the winning segment, at or after the deletion, has settled: then every transition that can
 * still arrive and win descends from it. The head row, with the version history, stays as the
 * parent of the next start. The input IDs of the winning branch stay too, so that a retry is
 * recognized and only the unmatched inputs of a losing tail are re-injected (R7). {@link
 * TombstoneQueue} reclaims both.
 *
 * <p>The boundary and its checkpoint commit first. Nothing reads a row before the boundary, so the
 * rows are then deleted by a {@link TransitionPurge}.
 */
final class HistoryPurge {
  private static final int START_COST = 8;

  private final WorkflowStore store;
  private final LeaderSession session;
  private final WorkflowKey key;
  private final TransitionId requestId;
  private final Function<TransitionId, AcknowledgementState> settlements;
  private final TombstoneQueue tombstones;
  private final PurgedStepReader stepReader;
  private final MessageEffects effects;
  private TransitionId gcWatermarkId = TransitionIds.NONE;
  private TransitionId settledId = TransitionIds.NONE;
  private boolean hasCorruptBlocks;

  enum Outcome {
    FINISHED,
    /** The purge will soon be possible. */
    RETRY,
    /** The purge depends on an operator, or on a site's return. */
    SKIPPED
  }

  /** {@code requestId} is the transition that made the purge necessary. */
  HistoryPurge(
      WorkflowStore store,
      WorkflowKey key,
      TransitionId requestId,
      Function<TransitionId, AcknowledgementState> settlements,
      TombstoneQueue tombstones,
      PurgedStepReader stepReader,
      MessageEffects effects) {
    this.stepReader = stepReader;
    this.effects = effects;
    this.tombstones = tombstones;
    this.store = store;
    this.session = store.getSession();
    this.key = key;
    this.requestId = requestId;
    this.settlements = settlements;
  }

  CompletableFuture<Outcome> purgeHistory() {
    return store
        .getPacer()
        .acquirePermit(START_COST)
        .thenCompose(_ -> store.getCache().useEntry(key, this::planPurge));
  }

  private CompletableFuture<Outcome> planPurge(WorkflowEntry entry) {
    if (entry.getTree().isEmpty()) {
      return completedFuture(Outcome.FINISHED);
    }
    gcWatermarkId = entry.getHead().getGcWatermarkId();
    TransitionId segmentStartId =
        entry.getTree().getWinningBranch().ranges().getLast().getFirstId();
    settledId = Collections.max(List.of(requestId, segmentStartId), TransitionIds.ORDER);
    Outcome failedPrecondition = checkPreconditions(entry);
    if (failedPrecondition != null) {
      return completedFuture(failedPrecondition);
    }
    settledId = findLastSettledId(entry.getTree().getWinningTipId());
    WorkflowSnapshot snapshot = entry.createSnapshot();
    return entry
        .awaitCommit()
        .thenCompose(_ -> new OldestRunScan(store, snapshot, settledId).findPlan(requestId))
        .thenCompose(
            plan -> plan.isPresent() ? completedFuture(plan.get()) : planFromAllRuns(snapshot))
        .thenCompose(plan -> purgeIfEffectsSettled(snapshot, plan))
        .exceptionallyCompose(
            failure ->
                ApiException.fromFailure(failure).getCode() == Code.DATA_LOSS
                    ? purgeCorruptHistory(snapshot)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Outcome> purgeIfEffectsSettled(
      WorkflowSnapshot snapshot, PurgePlan plan) {
    return effects
        .findState(snapshot, plan.boundaryId())
        .thenCompose(
            state ->
                switch (state) {
                  case SETTLED ->
                      purgeToBoundary(
                          plan, snapshot.getBranch().truncateAfter(plan.boundaryId()), null);
                  case PENDING -> completedFuture(Outcome.RETRY);
                  case LOST -> completedFuture(Outcome.SKIPPED);
                });
  }

  /**
   * No fold can pass a block that is corrupt on every replica. Once every run is deleted, the tip
   * can be the boundary, and its state is known.
   */
  private CompletableFuture<Outcome> purgeCorruptHistory(WorkflowSnapshot snapshot) {
    TransitionId tipId = snapshot.getBranch().getTipId();
    if (snapshot.state().hasRun()) {
      return completedFuture(Outcome.SKIPPED);
    }
    if (!settledId.equals(tipId)) {
      return completedFuture(Outcome.RETRY);
    }
    Branch winner = snapshot.getBranch();
    List<RunRecord> records = new ArrayList<>();
    return RunRecordScan.visitRuns(
            store,
            key,
            store.getPacer()::acquirePermit,
            runRecords ->
                runRecords.stream()
                    .filter(record -> !TransitionIds.isAfter(record.getTransitionId(), tipId))
                    .forEach(
                        record ->
                            records.add(RunRecords.removePayloads(record, /* keepsMemo= */ false))))
        .thenCompose(
            _ -> {
              if (!RunRecords.selectSupersededRuns(records, winner, snapshot.purgeBoundaryId())
                  .isEmpty()) {
                return completedFuture(Outcome.SKIPPED);
              }
              hasCorruptBlocks = true;
              return purgeToBoundary(
                  new PurgePlan(tipId, records, List.of()), winner, snapshot.state());
            });
  }

  private CompletableFuture<PurgePlan> planFromAllRuns(WorkflowSnapshot snapshot) {
    PurgeCandidates candidates = new PurgeCandidates(snapshot, settledId);
    return RunRecordScan.visitRuns(store, key, store.getPacer()::acquirePermit, candidates::addRun)
        .thenApply(_ -> candidates.createPlan());
  }

  /**
   * Returns the last ID up to {@code tipId} that is as settled as {@code settledId}. A purge can
   * read all run rows, so it serves all the deletions that it can.
   */
  private TransitionId findLastSettledId(TransitionId tipId) {
    AcknowledgementState requiredState = settlements.apply(settledId);
    long lowSequence = settledId.getOriginSequence();
    long highSequence = tipId.getOriginSequence();
    while (lowSequence < highSequence) {
      long sequence = (lowSequence + highSequence + 1) / 2;
      TransitionId id = TransitionIds.createId(tipId.getFailoverVersion(), sequence);
      if (settlements.apply(id).compareTo(requiredState) >= 0) {
        lowSequence = sequence;
      } else {
        highSequence = sequence - 1;
      }
    }
    return TransitionIds.createId(tipId.getFailoverVersion(), lowSequence);
  }

  /** A snapshot carries the late signals of purged history, so too many of them retain it. */
  private CompletableFuture<Outcome> purgeToBoundary(
      PurgePlan plan, Branch purgedBranch, @Nullable WorkflowState base) {
    return store
        .readRows(key, rows -> LateSignals.fitsInPurgeBoundary(rows, purgedBranch))
        .thenCompose(
            fits ->
                fits
                    ? foldBranch(purgedBranch, base).thenCompose(fold -> commitPlan(plan, fold))
                    : completedFuture(Outcome.SKIPPED));
  }

  private CompletableFuture<Outcome> commitPlan(PurgePlan plan, BranchFold fold) {
    return readPurgedSteps(plan.boundaryId())
        .thenCompose(
            steps -> store.getCache().useEntry(key, entry -> applyPlan(entry, plan, fold, steps)));
  }

  /** A corrupt block, also of a losing branch, must not prevent the purge. */
  private CompletableFuture<List<RepetitionRisk>> readPurgedSteps(TransitionId boundaryId) {
    if (store.getContext().getDirectory().getFormatVersion() < FormatVersions.VERSION_5) {
      return completedFuture(List.of());
    }
    return store
        .readRows(key, rows -> stepReader.readPurgedSteps(rows, boundaryId))
        .exceptionallyCompose(
            failure ->
                ApiException.fromFailure(failure).getCode() == Code.DATA_LOSS
                    ? completedFuture(List.of())
                    : CompletableFuture.failedFuture(failure));
  }

  /** A {@link TreeTruncation} has removed rows that this purge may have read. */
  private boolean hasBeenCut(WorkflowEntry entry) {
    return entry.getTree().isEmpty() || !entry.getHead().getGcWatermarkId().equals(gcWatermarkId);
  }

  private @Nullable Outcome checkPreconditions(WorkflowEntry entry) {
    Branch winner = entry.getTree().getWinningBranch();
    if (hasBeenCut(entry)) {
      return Outcome.RETRY;
    }
    if (entry.isQuarantined()) {
      return Outcome.SKIPPED;
    }
    AcknowledgementState acknowledgementState = settlements.apply(settledId);
    if (acknowledgementState == AcknowledgementState.PENDING
        || entry.isRebuilding()
        || entry.getHead().getReconciling()
        || winner.getTipId().getFailoverVersion() != settledId.getFailoverVersion()) {
      return Outcome.RETRY;
    }
    // A site that has fallen behind can hold a winning tail of any version since the settled one.
    NamespaceRecord namespace = store.getContext().getDirectory().findById(key.namespaceId());
    boolean isCurrentVersion =
        namespace != null && namespace.getFailoverVersion() == settledId.getFailoverVersion();
    return acknowledgementState == AcknowledgementState.ALL_SITES || isCurrentVersion
        ? null
        : Outcome.SKIPPED;
  }

  private CompletableFuture<BranchFold> foldBranch(Branch branch, @Nullable WorkflowState base) {
    return store
        .readRows(
            key,
            rows ->
                new BranchFold(base != null ? base : rows.readLatestCheckpoint(branch))
                    .foldSlice(rows, branch))
        .thenCompose(
            fold -> {
              return store
                  .getPacer()
                  .acquirePermit(fold.getTransitionCount())
                  .thenCompose(
                      _ ->
                          fold.hasReached(branch) || fold.getFailure().isPresent()
                              ? completedFuture(fold)
                              : foldBranch(branch, fold.getState()));
            });
  }

  private CompletableFuture<Outcome> applyPlan(
      WorkflowEntry entry, PurgePlan plan, BranchFold fold, List<RepetitionRisk> purgedSteps) {
    Outcome failedPrecondition = checkPreconditions(entry);
    TransitionId boundaryId = plan.boundaryId();
    if (failedPrecondition != null) {
      return completedFuture(failedPrecondition);
    }
    if (fold.getFailure().isPresent()) {
      throw new VerifyException(
          "cannot purge " + key + ": " + fold.getFailure().get().formatReason());
    }
    WorkflowState boundaryState = fold.getState();
    TransitionId oldBoundaryId = entry.getHead().getPurgeBoundaryId();
    if (TransitionIds.isAfter(boundaryId, oldBoundaryId)) {
      store.getHeads().advancePurgeBoundary(entry, boundaryState);
      purgedSteps.forEach(step -> step.writeRow(session));
      if (boundaryState.getRun().getRunId().equals(entry.getState().getRun().getRunId())) {
        store.getWriter().removeStepsOfOtherRuns(entry);
      }
    }
    plan.obsoleteRuns().forEach(record -> session.delete(WorkflowRows.getRunKey(key, record)));
    // The row of this purge's own request stays until its end.
    plan.deletionIds().stream()
        .filter(id -> TransitionIds.isAfter(id, requestId))
        .forEach(id -> session.delete(PurgeQueue.getRowKey(key, id)));
    tombstones.addTombstone(key, boundaryId);
    store.getContext().getMetrics().purges().increment();
    Branch winner = entry.getTree().getWinningBranch();
    // A site that lacks the deletion can still win, and then these inputs must be re-injected.
    boolean keepsInputs = settlements.apply(settledId) != AcknowledgementState.ALL_SITES;
    var purge = new TransitionPurge(store, key, winner, boundaryId, keepsInputs);
    TransitionId firstId = keepsInputs ? oldBoundaryId : TransitionIds.NONE;
    return (hasCorruptBlocks
            ? store
                .getPacker()
                .discardCorruptBlocks(key, boundaryId)
                .thenCompose(_ -> purge.deleteRows(firstId))
            : purge.deleteRows(firstId))
        .thenApply(_ -> Outcome.FINISHED);
  }
}
