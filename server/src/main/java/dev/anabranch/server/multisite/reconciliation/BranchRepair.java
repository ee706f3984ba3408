package dev.anabranch.server.multisite.reconciliation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.reconciliation.RolledBackInputs;
import dev.anabranch.engine.state.TransitionApplier;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.replication.BranchPage;
import dev.anabranch.protocol.replication.BranchRequest;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.multisite.replication.PeerBranches;
import dev.anabranch.server.multisite.replication.standby.BranchPageReader;
import dev.anabranch.server.partition.PendingInputs;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.history.SerializedTransition;
import dev.anabranch.server.partition.store.Failures;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Brings back the history of a winning branch that forks before the purge boundary.
 *
 * <p>A purge does not wait for a site that is behind the trimmed log. If that site is activated
 * before it has reached any other, its transitions win, and continue history that the others have
 * freed. It still has that history, and they still have the inputs of the branch that has lost,
 * which become pending (R7). The rows are staged first, where nothing reads them, and the boundary
 * moves to the winning branch last, so an interrupted repair is simply repeated.
 */
final class BranchRepair {
  private final WorkflowStore store;
  private final PeerBranches peers;
  private final PendingInputs pendingInputs;
  private final WorkflowEntry entry;
  private final BranchRequest firstRequest;
  private final TransitionId oldBoundaryId;

  /** The caller keeps {@code entry} pinned and rebuilding. */
  BranchRepair(
      WorkflowStore store, PeerBranches peers, PendingInputs pendingInputs, WorkflowEntry entry) {
    this.pendingInputs = pendingInputs;
    this.store = store;
    this.peers = peers;
    this.entry = entry;
    this.oldBoundaryId = entry.getHead().getPurgeBoundaryId();
    this.firstRequest =
        BranchRequest.newBuilder()
            .setNamespaceId(entry.getKey().namespaceId())
            .setWorkflowId(entry.getKey().workflowId())
            .setTipId(entry.getTree().getWinningTipId())
            .build();
  }

  static boolean isRequired(WorkflowEntry entry) {
    return !entry.getTree().getWinningBranch().contains(entry.getHead().getPurgeBoundaryId());
  }

  /** Completes with false if no reachable site has what this one lacks. */
  CompletableFuture<Boolean> repairBranch() {
    List<String> sites = peers.listPeerSites(firstRequest.getNamespaceId());
    HistoryTree tree = entry.getTree();
    BranchRequest inputRequest =
        firstRequest.toBuilder()
            .setTipId(oldBoundaryId)
            .setAfterId(tree.getWinningBranch().findForkPoint(tree.getBranch(oldBoundaryId)))
            .setInputsOnly(true)
            .build();
    CompletableFuture<Set<InputAnswer>> answers =
        completedFuture(EnumSet.noneOf(InputAnswer.class));
    for (String site : sites) {
      answers =
          answers.thenCompose(
              earlier ->
                  copyInputs(site, inputRequest)
                      .exceptionally(this::classifyFailure)
                      .thenApply(
                          answer -> {
                            earlier.add(answer);
                            return earlier;
                          }));
    }
    // A site that is silent can have the only copy of an input.
    return answers.thenCompose(
        all ->
            all.contains(InputAnswer.COMPLETE) || !all.contains(InputAnswer.NONE)
                ? copyHistory(sites)
                : completedFuture(false));
  }

  private InputAnswer classifyFailure(Throwable failure) {
    Failures.reportFailure(entry.getKey(), failure);
    return InputAnswer.NONE;
  }

  /** What one site has of the inputs of the losing branch. */
  private enum InputAnswer {
    COMPLETE,
    INCOMPLETE,
    NONE
  }

  private CompletableFuture<InputAnswer> copyInputs(String site, BranchRequest request) {
    return fetchPage(site, request)
        .thenCompose(
            page -> {
              InputAnswer answer =
                  page.getLacksInputs() ? InputAnswer.INCOMPLETE : InputAnswer.COMPLETE;
              if (page.getTransitionsCount() == 0) {
                return completedFuture(answer);
              }
              for (Transition transition : page.getTransitionsList()) {
                RolledBackInputs.listInputs(transition)
                    .forEach(input -> pendingInputs.writeRow(entry, input));
              }
              TransitionId lastId = page.getTransitionsList().getLast().getId();
              return copyInputs(site, request.toBuilder().setAfterId(lastId).build())
                  .thenApply(rest -> page.getLacksInputs() ? answer : rest);
            });
  }

  /** This site has the history itself if it was a snapshot that moved its boundary. */
  private CompletableFuture<Boolean> copyHistory(List<String> sites) {
    CompletableFuture<Boolean> result =
        entry
            .awaitCommit()
            .thenCompose(_ -> copyBranch(request -> BranchPageReader.readPage(store, request)));
    for (String site : sites) {
      result =
          result.thenCompose(
              isRepaired ->
                  isRepaired
                      ? completedFuture(true)
                      : copyBranch(request -> fetchPage(site, request).thenApply(this::writeRows)));
    }
    return result;
  }

  private CompletableFuture<Boolean> copyBranch(
      Function<BranchRequest, CompletableFuture<BranchPage>> copier) {
    return tryStep(
        copier
            .apply(firstRequest)
            .thenCompose(
                first -> copyPagesAfter(first, copier).thenRun(() -> moveBoundary(first))));
  }

  private CompletableFuture<Void> copyPagesAfter(
      BranchPage page, Function<BranchRequest, CompletableFuture<BranchPage>> copier) {
    TransitionId lastId = page.getTransitionsList().getLast().getId();
    return lastId.equals(firstRequest.getTipId())
        ? completedFuture(null)
        : copier
            .apply(firstRequest.toBuilder().setAfterId(lastId).build())
            .thenCompose(next -> copyPagesAfter(next, copier));
  }

  /** Waits for the previous page's commit, which bounds the staged rows. Completes on the loop. */
  private CompletableFuture<BranchPage> fetchPage(String site, BranchRequest request) {
    return store
        .getSession()
        .awaitCommit()
        .thenCompose(_ -> peers.fetchBranchPage(site, request))
        .whenCompleteAsync((_, _) -> {}, store.getSession().getLoop());
  }

  private CompletableFuture<Boolean> tryStep(CompletableFuture<Void> step) {
    return step.handle(
        (_, failure) -> {
          if (failure != null) {
            Failures.reportFailure(entry.getKey(), failure);
          }
          return failure == null;
        });
  }

  private BranchPage writeRows(BranchPage page) {
    for (Transition transition : page.getTransitionsList()) {
      if (TransitionIds.isAfter(oldBoundaryId, transition.getId())) {
        store
            .getWriter()
            .writeTransitionRows(entry, SerializedTransition.serializeMessage(transition));
      }
    }
    return page;
  }

  /** If the tree has changed meanwhile, the rebuild repeats the repair. */
  private void moveBoundary(BranchPage firstPage) {
    if (!entry.getHead().getPurgeBoundaryId().equals(oldBoundaryId)
        || !entry.getTree().getWinningBranch().contains(firstRequest.getTipId())) {
      return;
    }

    Transition first = firstPage.getTransitions(0);
    WorkflowState state = WorkflowState.getDefaultInstance();
    if (!firstPage.getBoundaryState().isEmpty()) {
      state =
          StoredRows.parseRow(WorkflowState.parser(), firstPage.getBoundaryState().toByteArray());
    } else if (entry.getTree().startsBy(first.getGcWatermarkId())) {
      // The source has reclaimed a tombstone that this tree still starts with.
      state = TransitionApplier.apply(state, first);
    }
    store.getHeads().adoptPurgeBoundary(entry, state);
    store.getWriter().requestPurge(entry.getKey(), firstRequest.getTipId());
  }
}
