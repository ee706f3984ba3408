package dev.anabranch.server.outbox;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.rpc.Code;
import dev.anabranch.engine.child.ChildModes;
import dev.anabranch.engine.child.ChildStartHandler;
import dev.anabranch.engine.child.OrphanInputs;
import dev.anabranch.engine.child.TrimmedChildren;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.message.MessageReceiver;
import dev.anabranch.engine.run.CloseEvents;
import dev.anabranch.engine.signal.SignalHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.StateSizeLimit;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.outbox.DeliverMessageRequest;
import dev.anabranch.protocol.outbox.DeliverMessageResponse;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.ChildDetached;
import dev.anabranch.protocol.transition.MessageReply;
import dev.anabranch.protocol.transition.MessageReply.Outcome;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.server.partition.Confirmations;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.store.WorkflowKey;
import dev.anabranch.server.store.WorkflowRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Applies one message at the leader of its target's partition.
 *
 * <p>An accepted message always leaves the target's branch at the current failover version, even if
 * it is a duplicate. No tail that arrives later can then roll back the effect that the reply
 * reports.
 */
final class MessageDelivery {
  private static final Duration STRANDED_CHILD_TIMEOUT = Duration.ofSeconds(1);
  private static final int CHILD_PAGE_SIZE = 256;
  private static final Duration MAX_PAGE_DELAY = Duration.ofMillis(40);

  private final Partition partition;
  private final DeliverMessageRequest request;
  private final WorkflowMessage message;
  private final WorkflowKey key;
  private boolean requiresRestoration;

  MessageDelivery(Partition partition, DeliverMessageRequest request) {
    this.partition = partition;
    this.request = request;
    this.message = request.getMessage();
    this.key = new WorkflowKey(request.getNamespaceId(), message.getTarget().getWorkflowId());
  }

  CompletableFuture<DeliverMessageResponse> deliverMessage() {
    if (!message.hasChildModeCommand()) {
      return deliverOnce();
    }
    // A stranded child dispatches its tasks when it arrives, so the command is a long poll.
    return partition
        .readWorkflow(key)
        .thenCompose(
            before ->
                deliverOnce()
                    .thenCompose(
                        response ->
                            response.getTargetMayBeStranded()
                                ? deliverAfterChange(before.state().getTipId())
                                : completedFuture(response)));
  }

  private CompletableFuture<DeliverMessageResponse> deliverAfterChange(TransitionId tipId) {
    return partition
        .awaitWorkflow(
            key, snapshot -> !snapshot.state().getTipId().equals(tipId), STRANDED_CHILD_TIMEOUT)
        .thenCompose(_ -> deliverOnce());
  }

  private CompletableFuture<DeliverMessageResponse> deliverOnce() {
    return findAddressedRun()
        .thenCompose(
            run ->
                readLateSignals()
                    .thenCompose(
                        signals -> updateTarget(run.filter(each -> !Runs.isOpen(each)), signals)))
        .thenCompose(this::recoverOrphanInputs)
        .thenCompose(
            response ->
                requiresRestoration
                    ? commandTrimmedChildren().thenApply(response::setUnreplicatedId)
                    : completedFuture(response))
        .thenApply(this::omitReplicatedId);
  }

  private CompletableFuture<List<WorkflowInput>> readLateSignals() {
    return message.hasChildStart()
        ? OrphanRecovery.readLateSignals(partition, key)
        : completedFuture(List.of());
  }

  private CompletableFuture<DeliverMessageResponse.Builder> updateTarget(
      Optional<RunState> closedRun, List<WorkflowInput> lateSignals) {
    List<String> inputIds = new ArrayList<>(MessageReceiver.listInputIds(message));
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

  private CompletableFuture<DeliverMessageResponse.Builder> recoverOrphanInputs(
      DeliverMessageResponse.Builder response) {
    if (!ChildModes.terminatesOrphan(message) || !response.hasUnreplicatedId()) {
      return completedFuture(response);
    }
    return new OrphanRecovery(partition, key, message, request.getFailoverVersion())
        .recoverInputs(response.getUnreplicatedId())
        .thenApply(response::setUnreplicatedId);
  }

  /** Returns the tip at which the command has been enqueued for every child of its chain. */
  private CompletableFuture<TransitionId> commandTrimmedChildren() {
    return partition
        .readWorkflow(key)
        .thenCompose(
            snapshot ->
                partition.readRows(key, rows -> readDetachedChildren(rows, snapshot.getBranch())))
        .thenCompose(this::restoreChildren)
        .thenCompose(
            _ -> updateTarget(decision -> TrimmedChildren.finishRestoration(decision, message)));
  }

  private List<ChildDetached> readDetachedChildren(WorkflowRows rows, Branch branch) {
    return rows.readInputOccurrences(getDetachedChildrenId()).stream()
        .filter(occurrence -> branch.contains(occurrence.getTransitionId()))
        .flatMap(occurrence -> occurrence.getDetachedChildrenList().stream())
        .toList();
  }

  private String getDetachedChildrenId() {
    return InputIds.forDetachedChildren(message.getChildMessageId());
  }

  private CompletableFuture<?> restoreChildren(List<ChildDetached> children) {
    CompletableFuture<?> result = completedFuture(null);
    for (List<ChildDetached> page : Lists.partition(children.reversed(), CHILD_PAGE_SIZE)) {
      result =
          result
              .thenCompose(_ -> partition.getPacer().acquirePermit(page.size(), MAX_PAGE_DELAY))
              .thenCompose(
                  _ ->
                      updateTarget(
                          decision -> TrimmedChildren.restoreChildren(decision, message, page)));
    }
    return result;
  }

  private CompletableFuture<TransitionId> updateTarget(Consumer<Decision> handler) {
    return partition.updateWorkflow(
        key,
        update -> {
          Decision decision = update.getDecision();
          OutboxSender.requireVersion(decision, request.getFailoverVersion());
          handler.accept(decision);
          return decision.getState().getTipId();
        });
  }

  /** Reads the child that a start has created before, or the run that the message names. */
  private CompletableFuture<Optional<RunState>> findAddressedRun() {
    return switch (message.getBodyCase()) {
      case CHILD_START -> findLastRun(message.getId());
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

    OutboxSender.requireVersion(decision, request.getFailoverVersion());
    // A child that has closed can have given its ID to another chain of runs.
    boolean isEarlierChild =
        message.hasChildStart()
            && closedRun.isPresent()
            && !message.getChildStart().hasRecordedResultEvent()
            && !ChildStartHandler.isStartedBy(decision.getRun(), message);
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
    // A resumption or termination is how the state of a suspended chain shrinks.
    if (!message.hasChildModeCommand()) {
      StateSizeLimit.checkGrowth(decision);
    }
    requiresRestoration =
        TrimmedChildren.requiresRestoration(decision.getState(), message)
            && update.hasInput(getDetachedChildrenId());
    Confirmations confirmations = partition.getConfirmations();
    if (reportsClose(reply)
        && (confirmations.hasConfirmationQuorum(key.namespaceId())
            || confirmations.hasMultiSiteSteps(key.namespaceId()))) {
      update.getConfirmationWait().requireConfirmation();
    }
    var response = DeliverMessageResponse.newBuilder().setReply(reply);
    if (reply.getOutcome() == Outcome.OUTCOME_ACCEPTED) {
      decision.claimVersion();
      return response.setUnreplicatedId(decision.getState().getTipId());
    }
    if (reply.getOutcome() == Outcome.OUTCOME_NOT_FOUND
        && closedRun.isEmpty()
        && (canReceiveTail(decision) || canDeliveryBeStranded(update))) {
      return response.setTargetMayBeStranded(true);
    }
    if (message.hasChildResultEvent() && decision.getState().hasTipId()) {
      MessageReceiver.recordUnawaitedResult(decision, message);
      response.setUnreplicatedId(decision.getState().getTipId());
    }
    return response;
  }

  /** Returns whether {@code reply} tells a parent that its child has closed. */
  private boolean reportsClose(MessageReply reply) {
    return reply.hasChildResultEvent()
        || reply.getOutcome() == Outcome.OUTCOME_CHILD_DELETED
        || (message.getChildOnly() && reply.getOutcome() == Outcome.OUTCOME_NOT_FOUND);
  }

  /** Returns whether transitions of an earlier version can still extend the target's branch. */
  private boolean canReceiveTail(Decision decision) {
    return decision.getState().getTipId().getFailoverVersion() < decision.getFailoverVersion()
        && partition.getLagWindows().hasOpenLagWindow(key.namespaceId());
  }

  /**
   * Returns whether an earlier site can have delivered this signal, whose sender awaits the reply.
   * The event has the failover version of its enqueueing, or 0 if an earlier release enqueued it.
   */
  private boolean canDeliveryBeStranded(WorkflowTransaction update) {
    long version = message.getRequestEvent().getVersion();
    return message.getRequestEvent().hasWorkflowExecutionSignaledEventAttributes()
        && message.getInitiatedEventId() != 0
        && version < request.getFailoverVersion()
        && (update.mayHavePendingInputs()
            || partition.getLagWindows().listAwaitedVersions(key.namespaceId()).stream()
                .anyMatch(awaitedVersion -> version <= awaitedVersion));
  }

  /** Saves the sender a call and a transition if the namespace has one site. */
  private DeliverMessageResponse omitReplicatedId(DeliverMessageResponse.Builder response) {
    if (response.hasUnreplicatedId()) {
      response.setEffectId(response.getUnreplicatedId());
      if (partition.getConfirmations().isConfirmed(key.namespaceId(), response.getEffectId())) {
        response.clearUnreplicatedId();
      }
    }
    return response.build();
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
