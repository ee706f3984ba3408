package dev.anabranch.server.api.update;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.engine.request.RequestReceipts;
import dev.anabranch.engine.request.RequestTable;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.run.StartResult;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.update.UpdateDelivery;
import dev.anabranch.engine.update.UpdateHandler;
import dev.anabranch.engine.update.UpdateIndex;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.state.PendingUpdate;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.RequestResult;
import dev.anabranch.server.leader.workflow.LeaderCall;
import dev.anabranch.server.partition.WorkflowTransaction;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Admits the update of one call, unless the request table has it.
 *
 * <p>The receipt of the call names the origin run that the update went to. It counts only once that
 * origin has accepted the update, so a rejection or a withdrawal leaves the request free.
 */
final class UpdateAdmission {
  private final LeaderCall call;
  private final UpdateWorkflowExecutionRequest request;
  private final @Nullable StartWorkflowExecutionRequest start;
  private final String updateId;
  private final String receiptKey;
  private final boolean isRepeatOnly;

  sealed interface Attempt {}

  private record NotStored() implements Attempt {}

  private record LookupRequired(List<String> keys) implements Attempt {}

  /**
   * The location of the update.
   *
   * @param originRunId the origin run under which an acceptance of the update has its entry
   * @param delivery null unless a run before the current one took the update
   * @param isCurrentChain false if another chain has replaced that of {@code run}
   */
  record Location(
      StartResult run,
      String originRunId,
      @Nullable UpdateDelivery delivery,
      boolean isCurrentChain)
      implements Attempt {}

  /** {@code start} is null unless the call is an update-with-start. */
  UpdateAdmission(
      LeaderCall call,
      UpdateWorkflowExecutionRequest request,
      @Nullable StartWorkflowExecutionRequest start,
      boolean isRepeatOnly) {
    this.isRepeatOnly = isRepeatOnly;
    this.call = call;
    this.request = request;
    this.start = start;
    this.updateId = request.getRequest().getMeta().getUpdateId();
    this.receiptKey =
        start == null
            ? InputIds.forCall(call.getCallId())
            : InputIds.forUpdateWithStart(start.getRequestId(), updateId);
  }

  /** Continues with {@code waiter}, or with {@code emptyResponse} if a required repeat is none. */
  <R> CompletableFuture<R> admitUpdate(
      R emptyResponse, Function<Location, CompletableFuture<R>> waiter) {
    return attemptAdmission(canHaveReceipt() ? List.of(receiptKey) : List.of())
        .thenCompose(
            attempt ->
                attempt instanceof Location location
                    ? waiter.apply(location)
                    : completedFuture(emptyResponse));
  }

  private boolean canHaveReceipt() {
    return start != null || call.isRetry();
  }

  /** Most keys depend on the state. The head's hashes usually show that those have no row. */
  private CompletableFuture<Attempt> attemptAdmission(List<String> keys) {
    return call.updateWorkflow(keys, this::decideAttempt)
        .thenCompose(
            attempt ->
                attempt instanceof LookupRequired lookup
                    ? attemptAdmission(lookup.keys())
                    : completedFuture(attempt));
  }

  private Attempt decideAttempt(WorkflowTransaction update) {
    List<String> keys =
        new ArrayList<>(UpdateIndex.listKeys(getLastRun(update.getDecision()), updateId));
    RequestResult receipt = null;
    if (canHaveReceipt()) {
      keys.add(receiptKey);
      receipt = RequestReceipts.findResult(update::findInput, receiptKey, RequestResult.parser());
    }
    if (receipt != null) {
      keys.addAll(UpdateIndex.listKeysOfOrigin(getOriginRunId(receipt), updateId));
    }
    return keys.stream().allMatch(update::canFindInput)
        ? locateUpdate(update.getDecision(), receipt, update::findInput)
        : new LookupRequired(keys);
  }

  private Attempt locateUpdate(
      Decision decision, @Nullable RequestResult receipt, RequestTable table) {
    UpdateDelivery accepted =
        receipt == null
            ? null
            : UpdateIndex.findDeliveryOfOrigin(getOriginRunId(receipt), updateId, table);
    RunState run = decision.getRun();
    boolean isRepeat = receipt != null && receipt.getFirstRunId().equals(Runs.getFirstRunId(run));
    // Only an update-with-start that has had no effect can move on to another chain.
    if (receipt != null
        && !isRepeat
        && (start == null || accepted != null || receipt.getStarted())) {
      return new Location(
          StartResult.fromStored(receipt),
          getOriginRunId(receipt),
          accepted,
          /* isCurrentChain= */ false);
    }
    RunState lastRun = getLastRun(decision);
    UpdateDelivery delivery =
        isForChainOf(lastRun) && !Updates.hasUpdate(run, updateId)
            ? UpdateIndex.findDelivery(lastRun, updateId, table)
            : null;
    if (delivery != null && !decision.hasRun()) {
      return new Location(
          StartResult.fromRun(lastRun, /* started= */ false),
          delivery.originRunId(),
          delivery,
          /* isCurrentChain= */ false);
    }
    boolean isStored =
        isRepeat
            || delivery != null
            || (Updates.hasUpdate(run, updateId) && canJoinUpdate(run, isRepeat));
    if (isRepeatOnly && !isStored) {
      return new NotStored();
    }
    StartResult result =
        delivery == null
            ? admitToCurrentRun(decision, isRepeat)
            : StartResult.fromRun(run, hasStartedChain(run));
    String originRunId =
        delivery == null
            ? decision.getRun().getOrigin().getLineage().getOriginRunId()
            : delivery.originRunId();
    boolean isReceiptCurrent =
        receipt != null
            && (originRunId.equals(getOriginRunId(receipt))
                || (accepted != null && (delivery != null || Updates.hasUpdate(run, updateId))));
    if (!isReceiptCurrent && canRetryReachOtherChain(decision)) {
      RequestReceipts.recordResult(
          decision, receiptKey, result.toStored().toBuilder().setOriginRunId(originRunId).build());
    }
    return new Location(result, originRunId, delivery, /* isCurrentChain= */ true);
  }

  /**
   * The predecessors of a deleted run still answer for their updates, unless the call starts a
   * chain.
   */
  private RunState getLastRun(Decision decision) {
    return decision.hasRun() || start != null
        ? decision.getRun()
        : decision.getState().getDeletedRun();
  }

  private boolean canRetryReachOtherChain(Decision decision) {
    return start != null
        || (decision.hasRecords()
            && request.getFirstExecutionRunId().isEmpty()
            && request.getWorkflowExecution().getRunId().isEmpty());
  }

  /** {@code isRepeat} says that an earlier attempt of the call has reached the current chain. */
  private StartResult admitToCurrentRun(Decision decision, boolean isRepeat) {
    RunState run = decision.getRun();
    if (Updates.hasUpdate(run, updateId) && canJoinUpdate(run, isRepeat)) {
      UpdateHandler.renewAdmission(decision, updateId);
      return StartResult.fromRun(run, hasStartedChain(run));
    }
    if (start != null) {
      return startAndAdmit(decision, start);
    }
    UpdateHandler.admitUpdate(decision, request);
    return StartResult.fromRun(run, /* started= */ false);
  }

  /** Returns whether the call is for the update of {@code run} that has its update ID. */
  private boolean canJoinUpdate(RunState run, boolean isRepeat) {
    if (start == null) {
      return isForChainOf(run);
    }
    PendingUpdate pending = Updates.findPendingUpdate(run, updateId);
    if (pending == null || hasStartedChain(run)) {
      return true;
    }
    return Runs.isOpen(run)
        ? !StartHandler.terminatesOpenRun(start)
        : isRepeat && Updates.isAccepted(pending);
  }

  private StartResult startAndAdmit(Decision decision, StartWorkflowExecutionRequest startRequest) {
    // The call's receipt stands for the entry of its start.
    StartResult result =
        MultiOperationErrors.runStart(
            () -> StartHandler.startWorkflow(decision, startRequest, _ -> null));
    return MultiOperationErrors.runUpdate(
        () -> {
          // The retry of a start whose run is deleted must not update a later run.
          decision.requireRunOfChain("", result.firstRunId());
          UpdateHandler.admitUpdate(decision, request);
          return StartResult.fromRun(decision.getRun(), result.started());
        });
  }

  private boolean isForChainOf(RunState run) {
    String firstRunId = request.getFirstExecutionRunId();
    return firstRunId.isEmpty() || firstRunId.equals(Runs.getFirstRunId(run));
  }

  private boolean hasStartedChain(RunState run) {
    StartResult result =
        start == null ? null : StartHandler.findEarlierResult(run, start.getRequestId());
    return result != null && result.started();
  }

  /** A receipt of release 0.3.0 names only the chain, whose first run is its first origin. */
  private static String getOriginRunId(RequestResult receipt) {
    return receipt.getOriginRunId().isEmpty() ? receipt.getFirstRunId() : receipt.getOriginRunId();
  }
}
