package dev.anabranch.server.leader.outbox;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.rpc.Code;
import dev.anabranch.engine.child.ChildModes;
import dev.anabranch.engine.child.ChildStartHandler;
import dev.anabranch.engine.child.Orphans;
import dev.anabranch.engine.message.MessageReceiver;
import dev.anabranch.engine.reconciliation.OrphanInputs;
import dev.anabranch.engine.request.RequestReceipts;
import dev.anabranch.engine.run.CloseEvents;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.run.StartIndex;
import dev.anabranch.engine.run.StopMarkers;
import dev.anabranch.engine.signal.SignalHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.StateSizeLimit;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.outbox.DeliverMessageRequest;
import dev.anabranch.protocol.outbox.DeliverMessageResponse;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.MessageReply;
import dev.anabranch.protocol.transition.MessageReply.Outcome;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.server.leader.orphan.AncestorClient;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.entry.InputLookup;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Applies one message at the leader of its target's partition.
 *
 * <p>The response names a transition whose confirmation makes the reply final, also for a failure.
 * A failure is stored, so that a delayed or repeated delivery gets it too. A cancellation or
 * termination is a control operation: it waits for the confirmation of the run's start, writes a
 * stop marker, and is a barrier for the target's activities.
 */
final class MessageDelivery {
  /** The message has had no effect, and its sender repeats it. */
  static final DeliverMessageResponse DEFERRAL =
      DeliverMessageResponse.newBuilder()
          .setReply(MessageReply.newBuilder().setOutcome(Outcome.OUTCOME_NOT_FOUND))
          .setTargetMayBeStranded(true)
          .build();

  private final Partition partition;
  private final DeliverMessageRequest request;
  private final WorkflowMessage message;
  private final WorkflowKey key;

  /** The start or reset whose confirmation the message has awaited, or empty. */
  private String admittedOriginRunId = "";

  private boolean hasCheckedConflict;

  MessageDelivery(Partition partition, DeliverMessageRequest request) {
    this.partition = partition;
    this.request = request;
    this.message = request.getMessage();
    this.key = new WorkflowKey(request.getNamespaceId(), message.getTarget().getWorkflowId());
  }

  CompletableFuture<DeliverMessageResponse> deliverMessage(AncestorClient ancestors) {
    return awaitConfirmedStart()
        .thenCompose(_ -> decideMessage())
        .thenCompose(response -> resolveConflict(ancestors, response))
        .thenCompose(this::recoverOrphanInputs)
        .thenApply(this::omitReplicatedId);
  }

  private CompletableFuture<DeliverMessageResponse.Builder> decideMessage() {
    return findAddressedRun()
        .thenCompose(
            run ->
                readLateSignals()
                    .thenCompose(
                        signals -> updateTarget(run.filter(each -> !Runs.isOpen(each)), signals)));
  }

  private CompletableFuture<Void> awaitConfirmedStart() {
    if (!MessageReceiver.isStop(message) && !isTerminatingStart()) {
      return completedFuture(null);
    }
    return partition
        .updateWorkflow(
            key,
            update -> {
              if (stopsOpenRun(update)) {
                admittedOriginRunId = getOriginRunId(update.getDecision());
              }
              return Optional.ofNullable(claimUnconfirmedStart(update));
            })
        .thenCompose(
            awaitedId ->
                awaitedId.isEmpty()
                    ? completedFuture(null)
                    : partition
                        .getConfirmations()
                        .awaitConfirmed(
                            key.namespaceId(), awaitedId.get(), OutboxSender.CONFIRMATION_TIMEOUT));
  }

  /** Returns the transition that has yet to confirm the start of the run that the message stops. */
  private @Nullable TransitionId claimUnconfirmedStart(WorkflowTransaction update) {
    Decision decision = update.getDecision();
    OutboxSender.requireVersion(decision, request.getFailoverVersion());
    if (!stopsOpenRun(update)) {
      return null;
    }
    TransitionId awaitedId = update.findAwaitedId(decision.getRun().getFirstTransitionId());
    if (awaitedId != null) {
      decision.claimVersion();
    }
    return awaitedId;
  }

  private boolean stopsOpenRun(WorkflowTransaction update) {
    Decision decision = update.getDecision();
    boolean stopsRun =
        isTerminatingStart()
            || (MessageReceiver.isStop(message) && MessageReceiver.isTarget(decision, message));
    return stopsRun && decision.hasOpenRun() && !awaitsTail(update);
  }

  /**
   * A message waits for the rest of a tail that its target has begun to receive. One that was
   * stranded itself also waits for a tail that has not begun, since it arrives ahead of many. So
   * does the request for a child's result, if the tail can have the close that the parent once saw.
   */
  private boolean awaitsTail(WorkflowTransaction update) {
    return update.awaitsOwnTail()
        || update.awaitsWinningTail(request.getStrandedVersion())
        || update.awaitsWinningTail(message.getChildStart().getRecordedResultEvent().getVersion());
  }

  /**
   * Returns whether the message names a chain whose start it has not awaited. A site that lacks a
   * later run of that chain, or the target of any other message, refuses no repetition.
   */
  private boolean requiresAdmission(Decision decision) {
    return !isTerminatingStart()
        && MessageReceiver.namesChain(message)
        && !admittedOriginRunId.equals(getOriginRunId(decision));
  }

  private static String getOriginRunId(Decision decision) {
    return decision.getRun().getOrigin().getLineage().getOriginRunId();
  }

  private CompletableFuture<List<WorkflowInput>> readLateSignals() {
    return message.hasChildStart()
        ? OrphanRecovery.readLateSignals(partition, key)
        : completedFuture(List.of());
  }

  private CompletableFuture<DeliverMessageResponse.Builder> updateTarget(
      Optional<RunState> closedRun, List<WorkflowInput> lateSignals) {
    List<String> inputIds = new ArrayList<>(MessageReceiver.listInputIds(message));
    inputIds.add(getFailureKey());
    lateSignals.forEach(signal -> inputIds.add(signal.getReceipt().getInputId()));
    return partition.updateWorkflow(
        key,
        inputIds,
        update -> {
          DeliverMessageResponse.Builder response = applyMessage(update, closedRun);
          OrphanInputs.deliverToReplacement(
              update.getDecision(),
              lateSignals.stream()
                  .filter(
                      signal ->
                          SignalHandler.isLate(update.findInput(signal.getReceipt().getInputId())))
                  .toList());
          return response;
        });
  }

  /**
   * A child start can overtake the termination of the orphan that has its workflow ID. Any other
   * conflict is decided again, and then stored.
   */
  private CompletableFuture<DeliverMessageResponse.Builder> resolveConflict(
      AncestorClient ancestors, DeliverMessageResponse.Builder response) {
    if (response.getReply().getOutcome() != Outcome.OUTCOME_ALREADY_EXISTS) {
      return completedFuture(response);
    }
    return partition
        .readWorkflow(key)
        .thenCompose(
            target -> ancestors.mayAwaitTermination(partition, key, target.state().getRun()))
        .thenCompose(
            mayAwaitTermination ->
                partition
                    .readWorkflow(key)
                    .thenApply(
                        target -> mayAwaitTermination || Orphans.isClosedOrphan(target.state())))
        .thenCompose(
            isOrphan -> {
              hasCheckedConflict = true;
              return isOrphan ? completedFuture(DEFERRAL.toBuilder()) : decideMessage();
            });
  }

  private CompletableFuture<DeliverMessageResponse.Builder> recoverOrphanInputs(
      DeliverMessageResponse.Builder response) {
    if (!ChildModes.terminatesOrphan(message) || !response.hasUnreplicatedId()) {
      return completedFuture(response);
    }
    return new OrphanRecovery(partition, key, message, request.getFailoverVersion())
        .recoverInputs(response.getUnreplicatedId())
        .thenApply(response::setUnreplicatedId);
  }

  /** Reads the child that a start has created before, or the run that the message names. */
  private CompletableFuture<Optional<RunState>> findAddressedRun() {
    return switch (message.getBodyCase()) {
      case CHILD_START -> findLastRunOfChild();
      case CHILD_RESULT_EVENT -> findRun(message.getTarget().getRunId());
      case REQUEST_EVENT ->
          isCancellationOfRun()
              ? findRun(message.getTarget().getRunId())
                  .thenApply(
                      run ->
                          run.filter(
                              each -> !RollbackTermination.isRollbackEvent(each.getCloseEvent())))
              : completedFuture(Optional.empty());
      case CHILD_MODE_COMMAND, CHILD_MODE_REPORT, BODY_NOT_SET -> completedFuture(Optional.empty());
    };
  }

  private boolean isCancellationOfRun() {
    return message.getRequestEvent().hasWorkflowExecutionCancelRequestedEventAttributes()
        && !message.getTarget().getRunId().isEmpty()
        && !message.getChildOnly()
        && message.getChildMessageId().isEmpty();
  }

  /** {@code closedRun} is the result of {@link #findAddressedRun}, if that run is closed. */
  private DeliverMessageResponse.Builder applyMessage(
      WorkflowTransaction update, Optional<RunState> closedRun) {
    Decision decision = update.getDecision();

    if (awaitsTail(update)) {
      return DEFERRAL.toBuilder();
    }
    OutboxSender.requireVersion(decision, request.getFailoverVersion());
    MessageReply earlierFailure =
        RequestReceipts.findResult(update::findInput, getFailureKey(), MessageReply.parser());
    if (earlierFailure != null) {
      return createResponse(update, earlierFailure);
    }
    if (requiresAdmission(decision) && claimUnconfirmedStart(update) != null) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "The start of workflow %s is not confirmed.".formatted(key.workflowId()));
    }
    boolean hadOpenRun = decision.hasOpenRun();
    boolean canTailWin = update.canTailWin();
    MessageReply reply = receiveMessage(update, closedRun);
    if (hadOpenRun && canTailWin && message.getChildStart().hasRecordedResultEvent()) {
      // A child that a later tail closed would not send its result again.
      decision.claimVersion();
    }
    if (MessageReceiver.isStop(message)) {
      reply = completeStop(update, reply, hadOpenRun, canTailWin);
    } else if (isTerminatingStart() && decision.hasRecords()) {
      recordStop(decision);
    }
    boolean isAccepted = reply.getOutcome() == Outcome.OUTCOME_ACCEPTED;
    if (!isAccepted) {
      if (closedRun.isEmpty() && canOutcomeChange(update, reply, canTailWin)) {
        return DEFERRAL.toBuilder();
      }
      recordFailure(update, canTailWin);
      if (message.hasChildResultEvent() && update.isTipConfirmed()) {
        // The record is needed only if the parent's close rolls back.
        update.discardRollbackOfStart();
      }
      if (isFinalFailure(reply)
          && (decision.hasOpenRun() || !canTailWin)
          && decision.getContext().formatVersion() >= FormatVersions.VERSION_4) {
        RequestReceipts.recordResult(decision, getFailureKey(), reply);
      }
    }
    return createResponse(update, reply);
  }

  /** Returns whether the sender records the failure {@code reply}, which must then stay true. */
  private boolean isFinalFailure(MessageReply reply) {
    return message.getInitiatedEventId() != 0
        && reply.getOutcome() != Outcome.OUTCOME_CHILD_DELETED
        && (reply.getOutcome() != Outcome.OUTCOME_ALREADY_EXISTS || hasCheckedConflict);
  }

  private String getFailureKey() {
    return InputIds.forMessageFailure(message);
  }

  private DeliverMessageResponse.Builder createResponse(
      WorkflowTransaction update, MessageReply reply) {
    Decision decision = update.getDecision();
    var response = DeliverMessageResponse.newBuilder().setReply(reply);
    if (!decision.getState().hasTipId()) {
      return response;
    }
    if (!isConfirmed(decision.getState().getTipId())) {
      decision.claimVersion();
    }
    return update.discardRollbackOfStart()
        ? DEFERRAL.toBuilder()
        : response.setUnreplicatedId(decision.getState().getTipId());
  }

  private MessageReply receiveMessage(WorkflowTransaction update, Optional<RunState> closedRun) {
    Decision decision = update.getDecision();
    // A child that has closed can have given its ID to another chain of runs.
    boolean isEarlierChild =
        message.hasChildStart()
            && closedRun.isPresent()
            && !message.getChildStart().hasRecordedResultEvent()
            && !ChildStartHandler.hasStartedLastChain(decision, message);
    MessageReply reply =
        isEarlierChild
            ? ChildStartHandler.adoptChild(key.workflowId(), closedRun.orElseThrow())
            : MessageReceiver.receiveMessage(decision, message, update::findInput);
    if (isCancellationOfRun()
        && reply.getOutcome() == Outcome.OUTCOME_NOT_FOUND
        && closedRun
            .filter(run -> update.isOnWinningBranch(run.getLastEventTransitionId()))
            .isPresent()) {
      // The engine knows only the current run, and cancelling any closed run succeeds.
      reply = MessageReply.newBuilder().setOutcome(Outcome.OUTCOME_ACCEPTED).build();
    }
    StateSizeLimit.checkGrowth(decision);
    return reply;
  }

  /** Writes the stop marker, and returns the reply. A stop that writes one has had an effect. */
  private MessageReply completeStop(
      WorkflowTransaction update, MessageReply reply, boolean hadOpenRun, boolean canTailWin) {
    Decision decision = update.getDecision();
    String inputId = InputIds.forMessage(message.getId());
    boolean requiresMarker;
    if (hadOpenRun) {
      requiresMarker = decision.hasRecords();
    } else if (MessageReceiver.namesChain(message)) {
      if (canTailWin) {
        // The chain had closed before the tail, whose start a record would roll back.
        decision.truncateRecords(0);
      }
      requiresMarker = decision.hasRecords() && isCancellationOfRun() && isReconciling(update);
    } else {
      requiresMarker =
          isReconciling(update)
              && !update.hasInput(inputId)
              && !MessageReceiver.hasStopMarker(message, update::findInput);
    }
    if (!requiresMarker || decision.getContext().formatVersion() < FormatVersions.VERSION_4) {
      return reply;
    }
    if (!decision.hasRecords()) {
      StopMarkers.recordStopWithReceipt(decision, inputId);
    }
    recordStop(decision);
    return MessageReply.getDefaultInstance();
  }

  private static void recordStop(Decision decision) {
    decision.setControlOperation(true);
    StopMarkers.recordStop(decision);
  }

  private boolean isTerminatingStart() {
    return StartHandler.terminatesOpenRun(message.getChildStart().getRequest());
  }

  /** Returns whether a stranded tail or a re-injected signal can still supply the target. */
  private boolean canOutcomeChange(
      WorkflowTransaction update, MessageReply failure, boolean canTailWin) {
    Decision decision = update.getDecision();
    if (message.getInitiatedEventId() == 0) {
      return canTailWin;
    }
    if (decision.hasOpenRun() || failure.getOutcome() == Outcome.OUTCOME_CHILD_DELETED) {
      return false;
    }
    boolean isNamedChainClosed =
        decision.hasRun()
            && isConfirmed(decision.getState().getTipId())
            && MessageReceiver.namesChain(message)
            && MessageReceiver.isTarget(decision, message);
    return update.mayHavePendingInputs() || (update.isWorkflowUnknown() && !isNamedChainClosed);
  }

  /** Keeps an earlier delivery in a stranded tail from taking effect. */
  private void recordFailure(WorkflowTransaction update, boolean canTailWin) {
    Decision decision = update.getDecision();
    if (!decision.getState().hasTipId()) {
      return;
    }
    if (message.hasChildResultEvent()) {
      MessageReceiver.recordUnawaitedResult(decision, message);
    } else if (isReconciling(update) && (decision.hasOpenRun() || !canTailWin)) {
      MessageReceiver.recordRefusedSignal(decision, message);
      decision.claimVersion();
    }
  }

  private boolean isReconciling(WorkflowTransaction update) {
    return partition.getLagWindows().hasOpenLagWindow(key.namespaceId())
        || update.mayHavePendingInputs();
  }

  private boolean isConfirmed(TransitionId id) {
    return partition.getConfirmations().isConfirmed(key.namespaceId(), id);
  }

  /** Saves the sender a call and a transition if the namespace has one site. */
  private DeliverMessageResponse omitReplicatedId(DeliverMessageResponse.Builder response) {
    if (response.hasUnreplicatedId()) {
      response.setEffectId(response.getUnreplicatedId());
      if (isConfirmed(response.getEffectId())) {
        response.clearUnreplicatedId();
      }
    }
    return response.build();
  }

  /** The request table names the last reset of a child whose ID another chain has taken. */
  private CompletableFuture<Optional<RunState>> findLastRunOfChild() {
    return findRun(message.getId())
        .thenCompose(
            firstRun ->
                firstRun.isEmpty() || Runs.isOpen(firstRun.get())
                    ? completedFuture(firstRun)
                    : partition
                        .readRows(
                            key,
                            rows ->
                                StartIndex.findLastOriginRunId(
                                    firstRun.get(), InputLookup.openTable(rows)))
                        .thenCompose(this::findLastRun));
  }

  /** Follows the chain that starts at {@code runId} to its last run. */
  private CompletableFuture<Optional<RunState>> findLastRun(String runId) {
    return findRun(runId)
        .thenCompose(
            run -> {
              String nextRunId =
                  run.map(RunState::getCloseEvent).map(CloseEvents::getNextRunId).orElse("");
              return nextRunId.isEmpty() ? completedFuture(run) : findLastRun(nextRunId);
            });
  }

  private CompletableFuture<Optional<RunState>> findRun(String runId) {
    return partition
        .readRun(key, runId)
        .thenApply(Optional::of)
        .exceptionally(
            failure -> {
              ApiException error = ApiException.fromFailure(failure);
              if (error.getCode() != Code.NOT_FOUND) {
                throw error;
              }
              return Optional.empty();
            });
  }
}
