package dev.anabranch.server.partition;

import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_LATE;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_REFUSED;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.reconciliation.ReinjectionHandler;
import dev.anabranch.engine.run.ResetBase;
import dev.anabranch.engine.run.StopMarkers;
import dev.anabranch.engine.signal.SignalHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.reconciliation.DeliverLateSignalRequest;
import dev.anabranch.protocol.reconciliation.DeliverLateSignalResponse;
import dev.anabranch.protocol.reconciliation.ListLateSignalsRequest;
import dev.anabranch.protocol.reconciliation.ListLateSignalsResponse;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.entry.InputLookup;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Lists and delivers the signals that no run received, and lists dropped inputs. A row counts while
 * the last record of its input on the winning branch says that it is undelivered.
 */
public final class LateSignals {
  private static final int PAGE_SIZE = 256;
  private static final int MAX_PURGED_BYTES = 4 << 20;

  private LateSignals() {}

  public static ListLateSignalsResponse readPage(
      GroupReader reader, ListLateSignalsRequest request) {
    ListLateSignalsResponse.Builder response = ListLateSignalsResponse.newBuilder();
    ByteString nextPageToken =
        new NamespaceScan(reader, PartitionTable.LATE_SIGNAL, request.getNamespaceId())
            .scanPage(
                request.getPageToken(),
                PAGE_SIZE,
                (key, value) -> {
                  WorkflowInput input = StoredRows.parseRow(WorkflowInput.parser(), value);
                  switch (readDisposition(new WorkflowRows(reader, key), input)) {
                    case INPUT_DISPOSITION_LATE ->
                        response
                            .addSignalsBuilder()
                            .setWorkflowId(key.workflowId())
                            .setInput(input);
                    case INPUT_DISPOSITION_REFUSED ->
                        response
                            .addDroppedInputsBuilder()
                            .setWorkflowId(key.workflowId())
                            .setInput(input);
                    case null, default -> {}
                  }
                });
    return response.setNextPageToken(nextPageToken).build();
  }

  public static CompletableFuture<DeliverLateSignalResponse> deliverSignal(
      WorkflowStore store, DeliverLateSignalRequest request) {
    WorkflowKey key = new WorkflowKey(request.getNamespaceId(), request.getWorkflowId());
    return store
        .getWriteLease()
        .awaitWritable(key.namespaceId())
        .thenCompose(_ -> store.readWorkflow(key))
        .thenCompose(
            snapshot ->
                snapshot.state().getRun().hasCloseEvent()
                    ? deliverToClosedRun(store, key, request)
                    : deliverSignal(store, key, request, Optional.empty()))
        .thenApply(runId -> DeliverLateSignalResponse.newBuilder().setRunId(runId).build());
  }

  /** Reopening a run copies its events, so it reserves memory as a reset does. */
  private static CompletableFuture<String> deliverToClosedRun(
      WorkflowStore store, WorkflowKey key, DeliverLateSignalRequest request) {
    HistoryReader reader = store.getHistoryReader();
    return reader.runReset(
        key,
        "",
        () ->
            reader
                .readRunEvents(key, "", (run, _) -> !Runs.isOpen(run))
                .thenCompose(history -> deliverSignal(store, key, request, Optional.of(history))));
  }

  private static CompletableFuture<String> deliverSignal(
      WorkflowStore store,
      WorkflowKey key,
      DeliverLateSignalRequest request,
      Optional<RunHistory> history) {
    String inputId = request.getInputId();
    return store
        .readRows(key, rows -> requireLateSignal(rows, inputId))
        .thenCompose(
            input ->
                store.updateWorkflow(
                    key,
                    List.of(inputId),
                    update -> deliverSignal(update, input, history, request.getOverrideStop())));
  }

  private static WorkflowInput requireLateSignal(WorkflowRows rows, String inputId) {
    WorkflowInput input = rows.findLateSignal(inputId);
    if (input == null) {
      throw createNotLateError(rows.getKey(), inputId);
    }
    return input;
  }

  private static String deliverSignal(
      WorkflowTransaction update,
      WorkflowInput input,
      Optional<RunHistory> history,
      boolean overridesStop) {
    String inputId = input.getReceipt().getInputId();
    if (!SignalHandler.isLate(update.findInput(inputId))) {
      throw createNotLateError(update.getKey(), inputId);
    }
    Decision decision = update.getDecision();
    if (decision.getRun().hasCloseEvent()
        && history.filter(each -> each.isCurrent(update)).isEmpty()) {
      throw new ApiException(Code.ABORTED, "The workflow changed during the request. Repeat it.");
    }
    if (!decision.hasOpenRun()
        && !overridesStop
        && StopMarkers.isStoppedAfter(decision.getState(), input.getReceipt().getOriginId())) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "Workflow ID \"%s\" was terminated, cancelled or deleted after the signal was accepted. The delivery would run it again. To do so, pass --override-stop."
              .formatted(update.getKey().workflowId()));
    }
    // The delivery is a new origin, so that it is re-injected if it rolls back.
    TransitionId deliveryId = decision.getContext().transitionId();
    WorkflowInput.Builder delivery = input.toBuilder();
    delivery.getReceiptBuilder().setOriginId(deliveryId);
    if (!decision.hasOpenRun() && update.findAwaitedId(deliveryId) != null) {
      // Re-injection does not repeat the reset, and the operator gets the ID of its run.
      update.getConfirmationWait().requireConfirmation();
    }
    ReinjectionHandler.deliverLateSignal(
        decision, delivery.build(), history.map(RunHistory::toResetBase).orElse(ResetBase.NONE));
    return decision.getRun().getRunId();
  }

  private static ApiException createNotLateError(WorkflowKey key, String inputId) {
    return new ApiException(
        Code.NOT_FOUND,
        "Workflow ID \"%s\" has no undelivered late signal with the input ID \"%s\"."
            .formatted(key.workflowId(), inputId));
  }

  public static boolean isLate(WorkflowRows rows, WorkflowInput input) {
    return readDisposition(rows, input) == InputDisposition.INPUT_DISPOSITION_LATE;
  }

  /**
   * Returns the disposition of the winning branch's last record of {@code input}, if any. A dropped
   * cancellation whose retry found the run closed counts as delivered, and so does a repeated
   * update.
   */
  public static @Nullable InputDisposition readDisposition(WorkflowRows rows, WorkflowInput input) {
    Branch winner = rows.readTree().getWinningBranch();
    InputOccurrence occurrence =
        InputLookup.selectOccurrence(
            rows.readInputOccurrences(input.getReceipt().getInputId()), winner);
    if (occurrence == null) {
      return null;
    }
    return occurrence.getDisposition() == InputDisposition.INPUT_DISPOSITION_REFUSED
            && (!InputLookup.isDropped(input.getReceipt().getInputId(), occurrence)
                || EqualUpdates.isRepeated(rows, input))
        ? InputDisposition.INPUT_DISPOSITION_DELIVERED
        : occurrence.getDisposition();
  }

  /**
   * Returns whether the row of {@code inputId} must outlive the transitions before {@code
   * boundaryId}: its signal is late, or its last record is not before the boundary and can lose.
   */
  public static boolean outlivesPurge(
      WorkflowRows rows, String inputId, Branch winner, TransitionId boundaryId) {
    InputOccurrence last = InputLookup.selectOccurrence(rows.readInputOccurrences(inputId), winner);
    return last != null
        && (SignalHandler.isLate(last)
            || !TransitionIds.isAfter(boundaryId, last.getTransitionId()));
  }

  /**
   * Visits the signals that are late as of the tip of {@code branch}, until {@code visitor} returns
   * false.
   */
  public static void scanSignals(
      WorkflowRows rows, Branch branch, BiPredicate<WorkflowInput, InputOccurrence> visitor) {
    rows.scanLateSignalRows(
        input -> {
          InputOccurrence last =
              InputLookup.selectOccurrence(
                  rows.readInputOccurrences(input.getReceipt().getInputId()), branch);
          return last == null || !SignalHandler.isLate(last) || visitor.test(input, last);
        });
  }

  /** Returns whether a snapshot's purge boundary can carry the late signals of {@code branch}. */
  public static boolean fitsInPurgeBoundary(WorkflowRows rows, Branch branch) {
    long[] byteCount = {0};
    scanSignals(
        rows,
        branch,
        (input, _) -> (byteCount[0] += input.getSerializedSize()) <= MAX_PURGED_BYTES);
    return byteCount[0] <= MAX_PURGED_BYTES;
  }
}
