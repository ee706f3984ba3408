package dev.anabranch.server.multisite.reconciliation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.reconciliation.SalvageHandler;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads the omitted results that pending activities await, into the cached entry only. */
final class ResultLoader {
  private static final int MAX_READ_BYTES = 1 << 20;

  private ResultLoader() {}

  /** Loads the first results. The decision that salvages them requests a pass for the next. */
  static CompletableFuture<Void> loadResults(WorkflowStore store, WorkflowEntry entry) {
    List<CompletedStep> references =
        entry.isRebuilding()
                || entry.getSalvageableBytes() > PartitionContext.MAX_SALVAGEABLE_BYTES
                || !store.getWriteLease().isWritable(entry.getKey().namespaceId())
            ? List.of()
            : SalvageHandler.listAwaitedResults(entry.getState(), entry.getLostSteps());
    if (references.isEmpty()) {
      return completedFuture(null);
    }
    return entry
        .awaitCommit()
        .thenCompose(_ -> store.readRows(entry.getKey(), rows -> readResults(rows, references)))
        .thenCompose(
            results ->
                store
                    .getCache()
                    .useEntry(
                        entry.getKey(),
                        current -> {
                          results.forEach((key, step) -> replaceStep(store, current, key, step));
                          return completedFuture(null);
                        }));
  }

  private static void replaceStep(
      WorkflowStore store,
      WorkflowEntry entry,
      CompletedStep reference,
      Optional<CompletedStep> step) {
    long stepKey = reference.getReceipt().getStepKey();
    if (!Objects.equals(reference, entry.getSalvageableStepsByKey().get(stepKey))) {
      return;
    }
    if (step.isEmpty()) {
      // The losing branch has been purged with a deleted run.
      store.getWriter().discardSalvageableSteps(entry, reference.getFailoverVersion());
      return;
    }
    entry.removeSalvageableStep(stepKey);
    entry.addSalvageableStep(step.get());
    store.getCache().updateSize(entry);
  }

  /** Blocking. */
  private static Map<CompletedStep, Optional<CompletedStep>> readResults(
      WorkflowRows rows, List<CompletedStep> references) {
    Map<CompletedStep, Optional<CompletedStep>> results = new LinkedHashMap<>();
    long byteCount = 0;
    for (CompletedStep reference : references) {
      Transition transition =
          rows.findTransition(
              TransitionIds.createId(
                  reference.getFailoverVersion(), reference.getOriginSequence()));
      results.put(
          reference,
          Optional.ofNullable(transition).flatMap(found -> restoreStep(reference, found)));
      byteCount += transition == null ? 0 : transition.getSerializedSize();
      if (byteCount >= MAX_READ_BYTES) {
        break;
      }
    }
    return results;
  }

  /** The receipt of {@code reference} can have a key that {@link LegacyStepScan} has derived. */
  private static Optional<CompletedStep> restoreStep(
      CompletedStep reference, Transition transition) {
    return Transitions.getCompletedSteps(transition).stream()
        .filter(step -> step.getRunId().equals(reference.getRunId()))
        .map(CompletedStep::getCompletion)
        .filter(
            completion ->
                completion.getScheduledEventId() == reference.getCompletion().getScheduledEventId())
        .findFirst()
        .map(
            completion ->
                reference.toBuilder().clearResultOmitted().setCompletion(completion).build());
  }
}
