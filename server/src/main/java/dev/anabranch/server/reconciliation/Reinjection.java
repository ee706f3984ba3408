package dev.anabranch.server.reconciliation;

import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DELIVERED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_LATE;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_REFUSED;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.reconciliation.HeldInputs;
import dev.anabranch.engine.reconciliation.LostResetMatcher;
import dev.anabranch.engine.reconciliation.LostTimerWait;
import dev.anabranch.engine.reconciliation.ReinjectionHandler;
import dev.anabranch.engine.reconciliation.RetriedInputs;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.HistoryReader;
import dev.anabranch.server.partition.InputLookup;
import dev.anabranch.server.partition.PartitionMetrics;
import dev.anabranch.server.partition.PendingInputDrainer;
import dev.anabranch.server.partition.PendingInputs;
import dev.anabranch.server.partition.RunHistory;
import dev.anabranch.server.partition.WorkflowEntry;
import dev.anabranch.server.partition.WorkflowSnapshot;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.store.WorkflowKey;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the pending inputs of a workflow, in their original order (R7).
 *
 * <p>The tree alone decides. An input is re-injected only in the loop task that finds it absent
 * from the winning branch, and its row is deleted only in a loop task that finds it present. A
 * switch that loses it again writes the row again. So a crash or a failover at any point neither
 * drops nor repeats an input. A site that cannot write only deletes rows. So does a pass from the
 * first input that awaits a worker, and the {@link Reconciler} later starts another.
 */
final class Reinjection {
  private final WorkflowStore store;
  private final PendingInputs pendingInputs;
  private final WorkflowKey key;
  private final EndAction endAction;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private boolean precedesClose;
  private boolean wasScanned;
  private boolean hasDeliveredInput;
  private TransitionId terminationOriginId = TransitionIds.NONE;
  private @Nullable RunHistory history;
  private @Nullable WorkflowInput cursor;
  private boolean hasRemainingRows;
  private @Nullable WorkflowInput firstRemainingInput;
  private boolean requiresHistory;

  /** The last input of a {@link LostTimerScan}. What ends its wait also starts another pass. */
  private @Nullable WorkflowInput scannedInput;

  private boolean awaitsTimer;

  /** The last input of a {@link LostResetScan}. */
  private @Nullable WorkflowInput resetScanInput;

  private boolean isUndoneByReset;

  /** A switch that loses this transition adds rows that the pages read so far lack. */
  private TransitionId knownTipId;

  /** Runs in the loop task of the last page, so that its writes share that page's commit. */
  interface EndAction {
    CompletableFuture<Void> finishPass(WorkflowEntry entry, InputLookup lookup, boolean isDrained);
  }

  private Reinjection(
      WorkflowStore store,
      PendingInputs pendingInputs,
      WorkflowKey key,
      TransitionId tipId,
      EndAction endAction) {
    this.knownTipId = tipId;
    this.store = store;
    this.pendingInputs = pendingInputs;
    this.key = key;
    this.endAction = endAction;
  }

  /**
   * Call it after {@code tipId} has committed, and with a permit for the first page.
   *
   * @param wasScanned whether an earlier pass has read all rows, and found no termination
   */
  static CompletableFuture<Void> drainInputs(
      WorkflowStore store,
      PendingInputs pendingInputs,
      WorkflowKey key,
      TransitionId tipId,
      boolean wasScanned,
      EndAction endAction) {
    Reinjection reinjection = new Reinjection(store, pendingInputs, key, tipId, endAction);
    reinjection.wasScanned = wasScanned;
    reinjection.processNextPage(completedFuture(null));
    return reinjection.result;
  }

  /** See {@link PendingInputDrainer}. The dirty flag stays, and another pass can run meanwhile. */
  static CompletableFuture<Void> drainBeforeClose(
      WorkflowStore store, PendingInputs pendingInputs, WorkflowSnapshot snapshot) {
    Reinjection reinjection =
        new Reinjection(
            store,
            pendingInputs,
            snapshot.key(),
            snapshot.state().getTipId(),
            (_, _, _) -> CompletableFuture.allOf());
    reinjection.precedesClose = true;
    reinjection.processNextPage(completedFuture(null));
    return reinjection.result;
  }

  private void processNextPage(CompletableFuture<Void> permit) {
    Futures.handleOutcome(
        permit.thenCompose(_ -> requiresHistory ? runPageWithHistory() : runPage()),
        (continues, failure) -> {
          if (failure != null) {
            result.completeExceptionally(failure);
          } else if (continues) {
            processNextPage(
                precedesClose
                    ? completedFuture(null)
                    : store.getPacer().acquirePermit(Reconciler.PASS_COST));
          } else {
            result.complete(null);
          }
        });
  }

  private CompletableFuture<Boolean> runPage() {
    return pendingInputs.loadPage(key, cursor).thenCompose(this::submitPage);
  }

  /** Reopening a run copies its events, so it reserves memory as a reset does. */
  private CompletableFuture<Boolean> runPageWithHistory() {
    HistoryReader reader = store.getHistoryReader();
    requiresHistory = false;
    return reader.runReset(
        key,
        "",
        () ->
            reader
                .readRunEvents(key, "")
                .thenAccept(run -> history = run)
                .thenCompose(_ -> runPage())
                .whenComplete((_, _) -> history = null));
  }

  private CompletableFuture<Boolean> submitPage(PendingInputs.Page page) {
    store.getPacer().chargeCost(page.inputs().size());
    return store.getQueues().submitOperation(key, List.of(), (entry, _) -> lookUpPage(entry, page));
  }

  /** The IDs to look up depend on the state, which can change during the lookup. */
  private CompletableFuture<Boolean> lookUpPage(WorkflowEntry entry, PendingInputs.Page page) {
    List<String> inputIds = listInputIds(entry, page);
    InputLookup knownLookup = pendingInputs.findLookupWithoutRead(entry, inputIds);
    if (knownLookup != null) {
      return processPage(entry, knownLookup, page);
    }
    return store
        .getQueues()
        .submitOperation(
            key,
            inputIds,
            (current, lookup) ->
                listInputIds(current, page).equals(inputIds)
                    ? processPage(current, lookup, page)
                    : lookUpPage(current, page));
  }

  private static List<String> listInputIds(WorkflowEntry entry, PendingInputs.Page page) {
    Set<String> inputIds = new LinkedHashSet<>();
    for (WorkflowInput input : page.inputs()) {
      inputIds.add(getInputId(input));
      inputIds.addAll(ReinjectionHandler.listAliases(entry.getState().getRun(), input));
      RetriedInputs.findRejectionId(entry.getState().getRun(), input).ifPresent(inputIds::add);
    }
    return List.copyOf(inputIds);
  }

  /** Completes with whether the pass continues. */
  private CompletableFuture<Boolean> processPage(
      WorkflowEntry entry, InputLookup lookup, PendingInputs.Page page) {
    boolean hasSwitched = !entry.getTree().getWinningBranch().contains(knownTipId);
    knownTipId = entry.getTree().getWinningTipId();
    if (hasSwitched) {
      return restartPass(entry);
    }
    List<WorkflowInput> absentInputs = deletePresentRows(entry, lookup, page.inputs());
    if (!precedesClose && tryAdvanceTermination(entry, absentInputs) && hasRemainingRows) {
      return restartPass(entry);
    }
    if (!hasRemainingRows) {
      advanceMinPendingOrigin(entry, page, absentInputs);
    }
    // After one row is skipped, re-injecting a later one would change the order.
    if (!hasRemainingRows && !absentInputs.isEmpty()) {
      firstRemainingInput = absentInputs.getFirst();
      hasRemainingRows =
          entry.isQuarantined()
              || !store.getWriteLease().isWritable(key.namespaceId())
              || staysPending(entry, entry.getState(), absentInputs.getFirst());
      if (!hasRemainingRows && requiresTimerScan(entry.getState(), absentInputs.getFirst())) {
        return scanTimers(entry, absentInputs.getFirst());
      }
      if (!hasRemainingRows && requiresResetScan(entry.getState(), absentInputs.getFirst())) {
        return scanResets(entry, absentInputs.getFirst());
      }
    }
    CompletableFuture<Boolean> decision = completedFuture(false);
    if (!absentInputs.isEmpty() && !hasRemainingRows) {
      decision =
          store
              .getPipeline()
              .decide(entry, lookup, update -> reinjectInputs(entry, update, absentInputs));
      // A switch that loses only these copies also writes their rows again.
      knownTipId = entry.getTree().getWinningTipId();
      List<WorkflowInput> remainingInputs = deletePresentRows(entry, lookup, absentInputs);
      advanceMinPendingOrigin(entry, page, remainingInputs);
      if (!remainingInputs.isEmpty()) {
        return decision.thenApply(this::prepareRepetition);
      }
    }
    boolean isHeld =
        hasRemainingRows
            && firstRemainingInput != null
            && staysPending(entry, entry.getState(), firstRemainingInput);
    if (page.isLast()
        || (wasScanned && isHeld)
        || (precedesClose && (hasDeliveredInput || hasRemainingRows))) {
      return decision.thenCombine(
          endAction.finishPass(entry, lookup, !hasRemainingRows), (_, _) -> false);
    }
    cursor = page.inputs().getLast();
    return decision.thenApply(_ -> true);
  }

  /**
   * A later row can have been written since {@code page} was read, so the bound stays within it.
   */
  private void advanceMinPendingOrigin(
      WorkflowEntry entry, PendingInputs.Page page, List<WorkflowInput> remainingInputs) {
    if (!page.inputs().isEmpty() && entry.getHead().hasMinPendingOriginId()) {
      WorkflowInput bound =
          remainingInputs.isEmpty() ? page.inputs().getLast() : remainingInputs.getFirst();
      store.getHeads().setMinPendingOriginId(entry, bound.getReceipt().getOriginId());
    }
  }

  private CompletableFuture<Boolean> restartPass(WorkflowEntry entry) {
    cursor = null;
    hasRemainingRows = false;
    scannedInput = null;
    resetScanInput = null;
    return entry.awaitCommit().thenApply(_ -> true);
  }

  /** Deletes the rows of the inputs that the winning branch has, and returns the other inputs. */
  private List<WorkflowInput> deletePresentRows(
      WorkflowEntry entry, InputLookup lookup, List<WorkflowInput> inputs) {
    List<WorkflowInput> absentInputs = new ArrayList<>();
    for (WorkflowInput input : inputs) {
      // A tree is reclaimed only when its winner has all its inputs.
      if (!ReinjectionHandler.isAccountedFor(input, lookup.findOccurrence(getInputId(input)))
          && TransitionIds.isAfter(
              input.getReceipt().getOriginId(), entry.getHead().getGcWatermarkId())) {
        absentInputs.add(input);
      } else {
        pendingInputs.deleteRow(entry, input);
      }
    }
    return absentInputs;
  }

  /** A termination must not wait for a worker, so neither can the inputs before it. */
  private boolean tryAdvanceTermination(WorkflowEntry entry, List<WorkflowInput> inputs) {
    for (WorkflowInput input : inputs) {
      TransitionId originId = input.getReceipt().getOriginId();
      if (TransitionIds.isAfter(originId, terminationOriginId)
          && HeldInputs.terminatesRun(entry.getState(), input)) {
        terminationOriginId = originId;
        // A later row can terminate the next run.
        wasScanned = false;
        return true;
      }
    }
    return false;
  }

  private boolean staysPending(WorkflowEntry entry, WorkflowState state, WorkflowInput input) {
    if (precedesClose) {
      return HeldInputs.followsRefusedClose(state, input);
    }
    return TransitionIds.isAfter(input.getReceipt().getOriginId(), terminationOriginId)
        && (entry.awaitsLostStep(state, input)
            || HeldInputs.awaitsWorker(state, input)
            || (awaitsTimer && Objects.equals(input, scannedInput)));
  }

  private boolean requiresTimerScan(WorkflowState state, WorkflowInput input) {
    return !precedesClose
        && TransitionIds.isAfter(input.getReceipt().getOriginId(), terminationOriginId)
        && LostTimerWait.canBePending(state.getRun(), input)
        && !Objects.equals(input, scannedInput);
  }

  /** Completes with true, so that the page is processed again. */
  private CompletableFuture<Boolean> scanTimers(WorkflowEntry entry, WorkflowInput input) {
    return LostTimerScan.awaitsTimer(store, entry, input)
        .thenApply(
            isPending -> {
              scannedInput = input;
              awaitsTimer = isPending;
              return true;
            });
  }

  private boolean requiresResetScan(WorkflowState state, WorkflowInput input) {
    return LostResetMatcher.precedesReset(state.getRun(), input)
        && !Objects.equals(input, resetScanInput);
  }

  /**
   * Completes with true, so that the page is processed again. Fails while a reset can still be in
   * transit, and the {@link Reconciler} retries the pass. A closing task does not wait for that.
   */
  private CompletableFuture<Boolean> scanResets(WorkflowEntry entry, WorkflowInput input) {
    if (!precedesClose
        && store.getLagWindows().hasPartialTail(key.namespaceId(), entry.getTree().getSegments())) {
      return CompletableFuture.failedFuture(
          new ApiException(
              Code.UNAVAILABLE,
              "The stranded tail of workflow ID \"%s\" is still arriving."
                  .formatted(key.workflowId())));
    }
    return LostResetScan.isInputUndone(store, entry, input)
        .thenApply(
            isUndone -> {
              resetScanInput = input;
              isUndoneByReset = isUndone;
              return true;
            });
  }

  private boolean prepareRepetition(boolean requiresHistory) {
    this.requiresHistory = requiresHistory;
    return true;
  }

  /** Returns whether it stopped at an input that needs the current run's events. */
  private boolean reinjectInputs(
      WorkflowEntry entry, WorkflowTransaction update, List<WorkflowInput> inputs) {
    Decision decision = update.getDecision();
    Set<String> reinjectedIds = new HashSet<>();
    for (WorkflowInput input : inputs) {
      // A client's retry at another site gives one input two origins, and so two rows.
      if (!reinjectedIds.add(getInputId(input))
          || ReinjectionHandler.tryRecordAsAccepted(decision, input, update::findInput)
          || RetriedInputs.tryRecordTermination(decision, input)) {
        continue;
      }
      if (RetriedInputs.hasRejectedRetry(decision, input, update::findInput)) {
        InputDisposition refusal = ReinjectionHandler.recordUndelivered(decision, input);
        Futures.runOnSuccess(update.getCommit(), () -> countDisposition(refusal));
        continue;
      }
      List<HistoryEvent> events = List.of();
      if (ReinjectionHandler.requiresHistory(decision, input)) {
        if (history == null || !history.isCurrent(update)) {
          return true;
        }
        events = history.events();
        ReinjectionHandler.reopenForEarlierUpdates(decision, input, events);
      }
      update.salvageStepsBefore(input.getReceipt().getOriginId());
      if (staysPending(entry, decision.getState(), input)
          || requiresTimerScan(decision.getState(), input)
          || requiresResetScan(decision.getState(), input)) {
        return false;
      }
      InputDisposition disposition = reinjectInput(decision, input, events);
      if (!events.isEmpty()) {
        Futures.runOnSuccess(
            update.getCommit(),
            store.getContext().getRollbackCounters(key).reopenedRuns()::increment);
      }
      hasDeliveredInput |= disposition == INPUT_DISPOSITION_DELIVERED;
      Futures.runOnSuccess(update.getCommit(), () -> countDisposition(disposition));
    }
    return false;
  }

  private InputDisposition reinjectInput(
      Decision decision, WorkflowInput input, List<HistoryEvent> events) {
    if (isUndoneByReset && Objects.equals(input, resetScanInput)) {
      return ReinjectionHandler.recordUndelivered(decision, input);
    }
    return InputIds.isScheduleEdit(getInputId(input)) || InputIds.isBatchStop(getInputId(input))
        ? store.getContext().getJobInputReinjector().reinjectInput(decision, input)
        : ReinjectionHandler.reinjectInput(decision, input, events);
  }

  private void countDisposition(InputDisposition disposition) {
    PartitionMetrics metrics = store.getContext().getMetrics();
    switch (disposition) {
      case INPUT_DISPOSITION_DELIVERED -> metrics.reinjectedInputs().increment();
      case INPUT_DISPOSITION_LATE ->
          store.getContext().getRollbackCounters(key).lateSignals().increment();
      case INPUT_DISPOSITION_REFUSED, UNRECOGNIZED -> metrics.refusedInputs().increment();
    }
  }

  private static String getInputId(WorkflowInput input) {
    return input.getReceipt().getInputId();
  }
}
