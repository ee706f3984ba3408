package dev.anabranch.server.multisite.reconciliation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.reconciliation.PrecedingSteps;
import dev.anabranch.engine.reconciliation.ReinjectionHandler;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.HistoryReader;
import dev.anabranch.server.partition.OperationQueues;
import dev.anabranch.server.partition.PendingInputDrainer;
import dev.anabranch.server.partition.PendingInputs;
import dev.anabranch.server.partition.RunHistory;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.entry.InputLookup;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the pending inputs of a workflow, in their original order (R7).
 *
 * <p>The tree alone decides. An input is re-injected only in the loop task that finds it absent
 * from the winning branch, and its row is deleted only in a loop task that finds it present. A
 * switch that loses it again writes the row again. So a crash or a failover at any point neither
 * drops nor repeats an input. A site that cannot write only deletes rows.
 */
final class Reinjection {
  private final WorkflowStore store;
  private final PendingInputs pendingInputs;
  private final SignalHolds holds;
  private final ChildResultChecks resultChecks;
  private final WorkflowKey key;
  private final boolean precedesClose;
  private final EndAction endAction;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private @Nullable WorkflowInput cursor;

  /** After one row is skipped, re-injecting a later one would change the order. */
  private boolean hasSkippedRow;

  /** A switch that loses this transition adds rows that the pages read so far lack. */
  private TransitionId knownTipId;

  /** What follows the page that has been processed. */
  private enum Step {
    READ_PAGE,
    READ_PAGE_AND_HISTORY,
    FINISH
  }

  /** Runs in the loop task of the last page, so that its writes share that page's commit. */
  interface EndAction {
    CompletableFuture<Void> finishPass(WorkflowEntry entry, InputLookup lookup, boolean isDrained);
  }

  private Reinjection(
      WorkflowStore store,
      PendingInputs pendingInputs,
      SignalHolds holds,
      WorkflowKey key,
      TransitionId tipId,
      boolean precedesClose,
      EndAction endAction) {
    this.knownTipId = tipId;
    this.precedesClose = precedesClose;
    this.store = store;
    this.pendingInputs = pendingInputs;
    this.holds = holds;
    this.resultChecks = new ChildResultChecks(store, key, /* canWait= */ !precedesClose);
    this.key = key;
    this.endAction = endAction;
  }

  /** Call it after {@code tipId} has committed, and with a permit for the first page. */
  static CompletableFuture<Void> drainInputs(
      WorkflowStore store,
      PendingInputs pendingInputs,
      SignalHolds holds,
      WorkflowKey key,
      TransitionId tipId,
      EndAction endAction) {
    Reinjection reinjection =
        new Reinjection(
            store, pendingInputs, holds, key, tipId, /* precedesClose= */ false, endAction);
    reinjection.runStep(Step.READ_PAGE, completedFuture(null));
    return reinjection.result.whenComplete(
        (_, _) -> store.setIncompleteTask(key, /* isIncomplete= */ false));
  }

  /** See {@link PendingInputDrainer}. The dirty flag stays, and another pass can run meanwhile. */
  static CompletableFuture<Void> drainBeforeClose(
      WorkflowStore store,
      PendingInputs pendingInputs,
      SignalHolds holds,
      WorkflowSnapshot snapshot) {
    Reinjection reinjection =
        new Reinjection(
            store,
            pendingInputs,
            holds,
            snapshot.key(),
            snapshot.state().getTipId(),
            /* precedesClose= */ true,
            (_, _, _) -> CompletableFuture.allOf());
    reinjection.runStep(Step.READ_PAGE, completedFuture(null));
    return reinjection.result;
  }

  private void runStep(Step step, CompletableFuture<Void> permit) {
    Futures.handleOutcome(
        permit.thenCompose(_ -> step == Step.READ_PAGE ? runPage(null) : runPageWithHistory()),
        (nextStep, failure) -> {
          if (failure != null) {
            result.completeExceptionally(failure);
          } else if (nextStep == Step.FINISH) {
            result.complete(null);
          } else {
            runStep(
                nextStep,
                precedesClose
                    ? completedFuture(null)
                    : store.getPacer().acquirePermit(Reconciler.PASS_COST));
          }
        });
  }

  private CompletableFuture<Step> runPage(@Nullable RunHistory history) {
    return pendingInputs.loadPage(key, cursor).thenCompose(page -> submitPage(page, history));
  }

  /** Reopening a run copies its events, so it reserves memory as a reset does. */
  private CompletableFuture<Step> runPageWithHistory() {
    HistoryReader reader = store.getHistoryReader();
    return reader.runReset(key, "", () -> reader.readRunEvents(key, "").thenCompose(this::runPage));
  }

  private CompletableFuture<Step> submitPage(
      PendingInputs.Page page, @Nullable RunHistory history) {
    store.getPacer().chargeCost(page.inputs().size());
    List<String> inputIds =
        page.inputs().stream()
            .flatMap(
                input ->
                    Stream.concat(
                        Stream.of(getInputId(input)),
                        ReinjectionHandler.findAnswerId(input).stream()))
            .distinct()
            .toList();
    OperationQueues queues = store.getQueues();
    return queues.submitOperation(
        key,
        List.of(),
        (entry, _) -> {
          InputLookup knownLookup = pendingInputs.findLookupWithoutRead(entry, inputIds);
          return knownLookup != null
              ? processPage(entry, knownLookup, page, history)
              : queues.submitOperation(
                  key, inputIds, (current, lookup) -> processPage(current, lookup, page, history));
        });
  }

  private CompletableFuture<Step> processPage(
      WorkflowEntry entry,
      InputLookup lookup,
      PendingInputs.Page page,
      @Nullable RunHistory history) {
    boolean hasSwitched = !entry.getTree().getWinningBranch().contains(knownTipId);
    knownTipId = entry.getTree().getWinningTipId();
    if (hasSwitched) {
      cursor = null;
      hasSkippedRow = false;
      return entry.awaitCommit().thenApply(_ -> Step.READ_PAGE);
    }
    List<WorkflowInput> absentInputs = deletePresentRows(entry, lookup, page.inputs());
    if (!hasSkippedRow) {
      advanceMinPendingOrigin(entry, page, absentInputs);
      hasSkippedRow =
          !absentInputs.isEmpty()
              && (entry.isQuarantined() || !store.getWriteLease().isWritable(key.namespaceId()));
    }
    if (hasSkippedRow || absentInputs.isEmpty()) {
      return finishPage(entry, lookup, page);
    }
    if (!precedesClose && holds.tryAwaitTail(entry)) {
      return completedFuture(Step.FINISH);
    }
    CompletableFuture<ReinjectionDecision.Outcome> decision =
        store
            .getPipeline()
            .decide(
                entry,
                lookup,
                update -> reinjectPage(entry, update, absentInputs, page.isLast(), history));
    // A switch that loses only these copies also writes their rows again.
    knownTipId = entry.getTree().getWinningTipId();
    List<WorkflowInput> remainingInputs = deletePresentRows(entry, lookup, absentInputs);
    advanceMinPendingOrigin(entry, page, remainingInputs);
    if (remainingInputs.isEmpty()) {
      return decision.thenCombine(finishPage(entry, lookup, page), (_, step) -> step);
    }
    holds.deferOutcomes(entry);
    return decision.thenCompose(
        outcome ->
            switch (outcome) {
              case COMPLETED -> completedFuture(Step.READ_PAGE);
              case REQUIRES_HISTORY -> completedFuture(Step.READ_PAGE_AND_HISTORY);
              case REQUIRES_RESULT_CHECK ->
                  resultChecks
                      .checkResult(remainingInputs.getFirst())
                      .thenApply(_ -> Step.READ_PAGE);
              case BUFFER_FULL, HELD -> completedFuture(Step.FINISH);
            });
  }

  private CompletableFuture<Step> finishPage(
      WorkflowEntry entry, InputLookup lookup, PendingInputs.Page page) {
    boolean refusesClose = precedesClose && entry.getState().getRun().getBufferedEventsCount() > 0;
    if (page.isLast() || refusesClose) {
      return endAction.finishPass(entry, lookup, !hasSkippedRow).thenApply(_ -> Step.FINISH);
    }
    cursor = page.inputs().getLast();
    return completedFuture(Step.READ_PAGE);
  }

  /**
   * The next page can have more signals of the last one's task. They are left to that page, unless
   * they fill this one. No task starts then until the rest has followed.
   */
  private ReinjectionDecision.Outcome reinjectPage(
      WorkflowEntry entry,
      WorkflowTransaction update,
      List<WorkflowInput> inputs,
      boolean isLastPage,
      @Nullable RunHistory history) {
    boolean canTaskContinue =
        !isLastPage && !precedesClose && inputs.getLast().getReceipt().getTaskPosition() != 0;
    List<WorkflowInput> nextInputs = canTaskContinue ? omitLastTask(inputs) : inputs;
    ReinjectionDecision.Outcome outcome =
        ReinjectionDecision.reinjectInputs(
            store.getContext(),
            update,
            nextInputs,
            history,
            precedesClose,
            resultChecks,
            signal -> holds.tryHoldSignal(entry, update, signal));
    boolean isCompleted = outcome == ReinjectionDecision.Outcome.COMPLETED;
    boolean hasOmittedTask = nextInputs.size() < inputs.size();
    if (isCompleted && (isLastPage || hasOmittedTask)) {
      SignalHolds.salvageSharedOutcomes(entry, update, nextInputs.getLast());
    }
    if (!precedesClose) {
      store.setIncompleteTask(key, isCompleted && canTaskContinue && !hasOmittedTask);
    }
    return outcome;
  }

  /** Returns all {@code inputs} if they have one task position. */
  private static List<WorkflowInput> omitLastTask(List<WorkflowInput> inputs) {
    long position = inputs.getLast().getReceipt().getTaskPosition();
    int endIndex = inputs.size();
    while (endIndex > 0 && inputs.get(endIndex - 1).getReceipt().getTaskPosition() == position) {
      endIndex--;
    }
    return endIndex == 0 ? inputs : inputs.subList(0, endIndex);
  }

  /**
   * A later row can have been written since {@code page} was read, so the bound stays within it.
   */
  private void advanceMinPendingOrigin(
      WorkflowEntry entry, PendingInputs.Page page, List<WorkflowInput> remainingInputs) {
    if (!remainingInputs.isEmpty()
        && ReinjectionHandler.isClientSignal(remainingInputs.getFirst())) {
      // SignalHolds releases the outcomes before a signal.
      store.getHeads().setMinPendingOriginId(entry, PrecedingSteps.MIN_ID);
    } else if (!page.inputs().isEmpty() && entry.getHead().hasMinPendingOriginId()) {
      WorkflowInput bound =
          remainingInputs.isEmpty() ? page.inputs().getLast() : remainingInputs.getFirst();
      store.getHeads().setMinPendingOriginId(entry, bound.getReceipt().getOriginId());
    }
  }

  /** Deletes the rows of the inputs that the winning branch has, and returns the other inputs. */
  private List<WorkflowInput> deletePresentRows(
      WorkflowEntry entry, InputLookup lookup, List<WorkflowInput> inputs) {
    List<WorkflowInput> absentInputs = new ArrayList<>();
    for (WorkflowInput input : inputs) {
      TransitionId originId = input.getReceipt().getOriginId();
      // A tree is reclaimed only when its winner has all its inputs.
      if (!ReinjectionHandler.isAccountedFor(input, lookup.findOccurrence(getInputId(input)))
          && !entry.getTree().getWinningBranch().contains(originId)
          && TransitionIds.isAfter(originId, entry.getHead().getGcWatermarkId())) {
        absentInputs.add(input);
      } else {
        pendingInputs.deleteRow(entry, input);
      }
    }
    return absentInputs;
  }

  private static String getInputId(WorkflowInput input) {
    return input.getReceipt().getInputId();
  }
}
