package dev.anabranch.server.reconciliation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.engine.reconciliation.ReinjectionHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.InputLookup;
import dev.anabranch.server.partition.PartitionMetrics;
import dev.anabranch.server.partition.RunHistory;
import dev.anabranch.server.partition.WorkflowEntry;
import dev.anabranch.server.partition.WorkflowKey;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.WorkflowUpdate;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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
  private static final int PAGE_COST = 4;

  private final WorkflowStore store;
  private final WorkflowKey key;
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();
  private @Nullable RunHistory history;
  private @Nullable WorkflowInput cursor;
  private boolean hasRemainingRows;

  private Reinjection(WorkflowStore store, WorkflowKey key) {
    this.store = store;
    this.key = key;
  }

  /** Completes with whether no row remains. Call it after the rows have committed. */
  static CompletableFuture<Boolean> drainInputs(WorkflowStore store, WorkflowKey key) {
    Reinjection reinjection = new Reinjection(store, key);
    reinjection.processNextPage();
    return reinjection.result;
  }

  private void processNextPage() {
    WorkflowInput previous = cursor;
    store
        .getSession()
        .read(reader -> PendingInputs.readPage(reader, key, previous))
        .thenCompose(inputs -> inputs.isEmpty() ? completedFuture(false) : submitPage(inputs))
        .whenComplete(
            (continues, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              } else if (continues) {
                processNextPage();
              } else {
                result.complete(!hasRemainingRows);
              }
            });
  }

  private CompletableFuture<Boolean> submitPage(List<WorkflowInput> inputs) {
    List<String> inputIds = inputs.stream().map(Reinjection::getInputId).toList();
    return store
        .getPacer()
        .acquirePermit(PAGE_COST + inputs.size())
        .thenCompose(
            _ ->
                store
                    .getQueues()
                    .submitOperation(
                        key, inputIds, (entry, lookup) -> processPage(entry, lookup, inputs)))
        .thenApply(_ -> true);
  }

  /** Advances the cursor, unless it re-injects: then the next page deletes these rows. */
  private CompletableFuture<Void> processPage(
      WorkflowEntry entry, InputLookup lookup, List<WorkflowInput> inputs) {
    List<WorkflowInput> absentInputs = new ArrayList<>();
    for (WorkflowInput input : inputs) {
      if (lookup.findOccurrence(getInputId(input)) == null) {
        absentInputs.add(input);
      } else {
        PendingInputs.deleteRow(store.getSession(), key, input);
      }
    }
    // After one row is skipped, re-injecting a later one would change the order.
    hasRemainingRows |=
        !absentInputs.isEmpty()
            && (entry.isQuarantined() || !store.getWriteGate().isWritable(key.namespaceId()));
    if (absentInputs.isEmpty() || hasRemainingRows) {
      cursor = inputs.getLast();
      return completedFuture(null);
    }
    return store
        .getPipeline()
        .decide(entry, lookup, update -> reinjectInputs(update, absentInputs))
        .thenCompose(
            requiresHistory ->
                requiresHistory
                    ? store.getHistoryReader().readRunEvents(key, "").thenAccept(h -> history = h)
                    : completedFuture(null));
  }

  /** Returns whether it stopped at an input that needs the current run's events. */
  private boolean reinjectInputs(WorkflowUpdate update, List<WorkflowInput> inputs) {
    Decision decision = update.getDecision();
    Set<String> reinjectedIds = new HashSet<>();
    for (WorkflowInput input : inputs) {
      // A client's retry at another site gives one input two origins, and so two rows.
      if (!reinjectedIds.add(getInputId(input))) {
        continue;
      }
      List<HistoryEvent> events = List.of();
      if (ReinjectionHandler.requiresHistory(decision.getState(), input)) {
        if (history == null || !history.isCurrent(update)) {
          return true;
        }
        events = history.events();
      }
      InputDisposition disposition = ReinjectionHandler.reinjectInput(decision, input, events);
      update.getCommit().thenRun(() -> countDisposition(disposition));
    }
    return false;
  }

  private void countDisposition(InputDisposition disposition) {
    PartitionMetrics metrics = store.getContext().getMetrics();
    switch (disposition) {
      case INPUT_DISPOSITION_DELIVERED -> metrics.reinjectedInputs().increment();
      case INPUT_DISPOSITION_LATE -> metrics.lateSignals().increment();
      case INPUT_DISPOSITION_REFUSED, UNRECOGNIZED -> metrics.refusedInputs().increment();
    }
  }

  private static String getInputId(WorkflowInput input) {
    return input.getReceipt().getInputId();
  }
}
