package dev.anabranch.server.update;

import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DELIVERED;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.rpc.Code;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.partition.InputOccurrence;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.partition.InputLookup;
import dev.anabranch.server.partition.WorkflowSnapshot;
import dev.anabranch.server.store.WorkflowRows;
import dev.anabranch.server.workflow.LeaderCall;
import io.temporal.api.update.v1.UpdateRef;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Finds an update that the run named by {@code reference} lacks. A re-injected update keeps the
 * input ID that it got from that run, whichever run of the chain, or of a retry of its start, takes
 * it.
 */
record ReinjectedUpdateLookup(LeaderCall call, UpdateWaiter waiter, UpdateRef reference) {
  /** Fails with {@code notFound} if the winning branch has not taken the update, and will not. */
  CompletableFuture<UpdateWorkflowExecutionResponse> findUpdate(Throwable notFound) {
    return call.getPartition()
        .readWorkflow(call.getKey())
        .thenCompose(
            snapshot ->
                readNamedRun(snapshot, notFound)
                    .thenCompose(
                        run ->
                            call.getPartition()
                                .readRows(
                                    call.getKey(), rows -> findDelivery(rows, snapshot, run))))
        .thenCompose(
            delivery ->
                delivery.map(waiter::findOriginalUpdate).orElseGet(() -> failedFuture(notFound)));
  }

  private CompletableFuture<RunState> readNamedRun(WorkflowSnapshot snapshot, Throwable notFound) {
    String runId = reference.getWorkflowExecution().getRunId();
    if (!snapshot.state().hasRun()) {
      return failedFuture(notFound);
    }
    return runId.isEmpty()
        ? completedFuture(snapshot.state().getRun())
        : call.getPartition().readRun(call.getKey(), runId);
  }

  /**
   * A client's retry at the current run precedes the record that accounts for the first attempt.
   */
  private Optional<UpdateDelivery> findDelivery(
      WorkflowRows rows, WorkflowSnapshot snapshot, RunState namedRun) {
    RunState currentRun = snapshot.state().getRun();
    List<String> inputIds = new ArrayList<>();
    if (InputIds.isForRun(InputIds.createChainReceipt("", namedRun), currentRun)) {
      inputIds.addAll(Updates.listInputIds(currentRun, reference.getUpdateId()));
    }
    inputIds.add(Updates.getInputId(namedRun, reference.getUpdateId()));
    boolean isPending = false;
    for (String inputId : inputIds) {
      List<InputOccurrence> occurrences = rows.readInputOccurrences(inputId);
      InputOccurrence last = InputLookup.selectOccurrence(occurrences, snapshot.getBranch());
      if (last != null && last.getDisposition() == INPUT_DISPOSITION_DELIVERED) {
        return Optional.of(
            new UpdateDelivery(
                last.getTransitionId(),
                Updates.listLaterResetRunIds(currentRun, reference.getUpdateId(), inputId)));
      }
      isPending |= last == null && !occurrences.isEmpty();
    }
    if (isPending) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "Update %s awaits its re-injection.".formatted(reference.getUpdateId()));
    }
    return Optional.empty();
  }
}
