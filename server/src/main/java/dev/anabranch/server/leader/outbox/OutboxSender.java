package dev.anabranch.server.leader.outbox;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Backoff;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.engine.child.ChildModes;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.message.Outbox;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.outbox.DeliverMessageRequest;
import dev.anabranch.protocol.outbox.DeliverMessageResponse;
import dev.anabranch.protocol.transition.MessageReply;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.server.partition.Confirmations;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Sends the outbox of one workflow under one failover version. Confined to the partition's loop.
 *
 * <p>Ordering duties:
 *
 * <ol>
 *   <li>A message leaves only after the sender's branch has committed at the current version (R4).
 *       An unknown workflow with a confirmed tip is not written: its messages leave, and stay in
 *       its outbox until it is known.
 *   <li>A message leaves only after that branch is confirmed (R9), unless it terminates an orphan.
 *   <li>Messages to one workflow ID are delivered in the order in which they were enqueued.
 *   <li>Its reply is recorded, and it leaves the outbox, only after its effect is confirmed.
 * </ol>
 *
 * <p>Without a confirmation quorum, neither the message nor its reply waits.
 *
 * <p>A message that can wait for long is deferred: it stays in the outbox without a sender, until
 * the {@link OutboxDispatcher} scans for it.
 *
 * <p>The sender's progress is not stored. Its successor delivers every remaining message again,
 * which the targets ignore.
 */
final class OutboxSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutboxSender.class);
  private static final Backoff RETRY_BACKOFF =
      new Backoff(Duration.ofMillis(50), Duration.ofSeconds(2));
  static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(2);

  private final Partition partition;
  private final OutboxClient client;
  private final NodeRuntime runtime;
  private final WorkflowKey key;
  private final Consumer<Boolean> stopListener;
  private final ChildResultLookup resultLookup;

  /** The IDs of the delivered messages that unknown workflows of the partition still hold. */
  private final Set<String> retainedMessageIds;

  /** The messages that this sender has begun, by ID. */
  private final Map<String, WorkflowMessage> begunMessages = new HashMap<>();

  /** By workflow ID: completes with whether the next message may follow the last one begun. */
  private final Map<String, CompletableFuture<Boolean>> lastDeliveries = new HashMap<>();

  private long failoverVersion;
  private long arrivingVersion;
  private int operationCount;
  private boolean isComplete = true;
  private boolean isStopped;

  /**
   * Creates a sender, which starts with {@link #readMessages}.
   *
   * @param stopListener is told, when the sender stops, whether it has confirmed all its messages
   */
  OutboxSender(
      Partition partition,
      OutboxClient client,
      NodeRuntime runtime,
      WorkflowKey key,
      Set<String> retainedMessageIds,
      Consumer<Boolean> stopListener) {
    this.retainedMessageIds = retainedMessageIds;
    this.partition = partition;
    this.client = client;
    this.runtime = runtime;
    this.key = key;
    this.stopListener = stopListener;
    this.resultLookup = new ChildResultLookup(partition, key);
  }

  /** Throws {@code ABORTED} if a failover has happened since a message was read. */
  static void requireVersion(Decision decision, long expectedVersion) {
    if (decision.getFailoverVersion() != expectedVersion) {
      throw new ApiException(
          Code.ABORTED,
          "The failover version is %d, expected %d."
              .formatted(decision.getFailoverVersion(), expectedVersion));
    }
  }

  /** Begins the messages in the outbox that this sender has not begun. */
  void readMessages() {
    trackOperation(
        partition
            .updateWorkflow(key, this::claimOutbox)
            .thenAccept(
                outbox -> outbox.messages().forEach(each -> beginMessage(each, outbox.tipId()))));
  }

  private ClaimedOutbox claimOutbox(WorkflowTransaction update) {
    Decision decision = update.getDecision();
    if (failoverVersion == 0) {
      failoverVersion = decision.getFailoverVersion();
    }
    requireVersion(decision, failoverVersion);
    arrivingVersion = update.findArrivingVersion();
    if (update.awaitsOwnTail()) {
      isComplete = false;
      return new ClaimedOutbox(List.of(), TransitionIds.NONE);
    }
    List<WorkflowMessage> messages = decision.getState().getOutboxList();
    if (update.isWorkflowUnknown() && update.isTipConfirmed()) {
      isComplete &= messages.isEmpty();
      return new ClaimedOutbox(
          messages.stream().filter(each -> !retainedMessageIds.contains(each.getId())).toList(),
          decision.getState().getTipId());
    }
    if (!messages.isEmpty()) {
      messages.forEach(message -> retainedMessageIds.remove(message.getId()));
      // Only a descendant confirms this close, and open workflows can be waiting for it.
      update.permitRollbackOfStart();
      decision.claimVersion();
    }
    return new ClaimedOutbox(messages, decision.getState().getTipId());
  }

  private void beginMessage(WorkflowMessage message, TransitionId tipId) {
    if (isStopped || message.equals(begunMessages.put(message.getId(), message))) {
      return;
    }
    String targetId = message.getTarget().getWorkflowId();
    // Only these messages can reach a chain that a later message starts.
    boolean isOrdered = message.getChildMessageId().isEmpty();
    CompletableFuture<Boolean> previous =
        lastDeliveries.getOrDefault(targetId, completedFuture(true));
    CompletableFuture<DeliverMessageResponse> response =
        previous.thenCompose(
            mayFollow ->
                mayFollow || ChildModes.terminatesOrphan(message)
                    ? deliverMessage(message, tipId)
                    : completedFuture(MessageDelivery.DEFERRAL));
    CompletableFuture<Boolean> delivery =
        previous.thenCombine(
            response,
            (mayFollow, each) -> mayFollow && !(isOrdered && each.getTargetMayBeStranded()));
    lastDeliveries.put(targetId, delivery);
    trackOperation(
        delivery
            .thenRun(() -> lastDeliveries.remove(targetId, delivery))
            .thenCompose(_ -> response)
            .thenCompose(each -> resultLookup.addMissingResult(message, each))
            .thenCompose(each -> handleResponse(message, each)));
  }

  private CompletableFuture<DeliverMessageResponse> deliverMessage(
      WorkflowMessage message, TransitionId tipId) {
    DeliverMessageRequest request =
        DeliverMessageRequest.newBuilder()
            .setNamespaceId(key.namespaceId())
            .setFailoverVersion(failoverVersion)
            .setMessage(message)
            .setStrandedVersion(
                message.getCommandVersion() == failoverVersion ? 0 : arrivingVersion)
            .build();
    return awaitConfirmedSender(message, tipId)
        .thenCompose(
            _ ->
                retryCall(message, () -> client.deliverMessage(request), RETRY_BACKOFF.minDelay()));
  }

  /**
   * Delays a message whose effect no rollback can undo until {@code tipId} cannot lose. The
   * target's partition confirms its transitions independently of this one.
   */
  private CompletableFuture<Void> awaitConfirmedSender(
      WorkflowMessage message, TransitionId tipId) {
    if (!requiresConfirmation() || ChildModes.terminatesOrphan(message)) {
      return completedFuture(null);
    }
    // Each attempt reads the namespace again, so that the loss of its quorum ends the wait.
    return retryCall(
            message,
            () ->
                requiresConfirmation()
                    ? partition
                        .getConfirmations()
                        .awaitConfirmed(key.namespaceId(), tipId, CONFIRMATION_TIMEOUT)
                    : completedFuture(null),
            RETRY_BACKOFF.minDelay())
        .thenCompose(_ -> requireEnqueued(message));
  }

  private boolean requiresConfirmation() {
    return requiresConfirmation(partition, key.namespaceId());
  }

  static boolean requiresConfirmation(Partition partition, String namespaceId) {
    Confirmations confirmations = partition.getConfirmations();
    return confirmations.hasConfirmationQuorum(namespaceId)
        || confirmations.hasMultiSiteSteps(namespaceId);
  }

  private CompletableFuture<Void> handleResponse(
      WorkflowMessage message, DeliverMessageResponse response) {
    if (response.getTargetMayBeStranded()) {
      return deferMessage(message);
    }
    if (!response.hasUnreplicatedId()) {
      return confirmMessage(message, response);
    }
    return retryCall(
            message, () -> awaitConfirmedEffect(message, response), RETRY_BACKOFF.minDelay())
        .thenCompose(
            isFinal -> isFinal ? confirmMessage(message, response) : deferMessage(message));
  }

  /** Completes with whether {@code message} may leave the outbox. */
  private CompletableFuture<Boolean> awaitConfirmedEffect(
      WorkflowMessage message, DeliverMessageResponse response) {
    Supplier<CompletableFuture<Boolean>> confirmation =
        () ->
            client
                .awaitReplication(key.namespaceId(), message, response.getUnreplicatedId())
                .thenApply(_ -> true);
    if (requiresConfirmation()) {
      return confirmation.get();
    }
    MessageReply reply = response.getReply();
    if (message.getInitiatedEventId() != 0
        && reply.getOutcome() != MessageReply.Outcome.OUTCOME_ACCEPTED) {
      // A repetition must not contradict the recorded failure.
      return completedFuture(true);
    }
    return updateSender(update -> Outbox.recordReply(update.getDecision(), message, reply))
        .thenCompose(_ -> confirmation.get().exceptionally(_ -> false));
  }

  private CompletableFuture<Void> deferMessage(WorkflowMessage message) {
    isComplete = false;
    begunMessages.remove(message.getId(), message);
    return completedFuture(null);
  }

  private CompletableFuture<Void> confirmMessage(
      WorkflowMessage message, DeliverMessageResponse response) {
    return updateSender(
            update -> {
              Outbox.recordReply(update.getDecision(), message, response.getReply());
              Outbox.confirmMessage(update.getDecision(), message, response.getEffectId());
              if (update.canRollBackStart()) {
                retainedMessageIds.add(message.getId());
              }
            })
        .thenRun(() -> begunMessages.remove(message.getId(), message));
  }

  private CompletableFuture<Void> updateSender(Consumer<WorkflowTransaction> handler) {
    return partition
        .updateWorkflow(
            key,
            update -> {
              requireVersion(update.getDecision(), failoverVersion);
              handler.accept(update);
              isComplete &= !update.discardRollbackOfStart();
              return true;
            })
        .thenApply(_ -> null);
  }

  /** Repeats {@code call} while its target is unavailable or busy, and completes on the loop. */
  private <R> CompletableFuture<R> retryCall(
      WorkflowMessage message, Supplier<CompletableFuture<R>> call, Duration delay) {
    if (isStopped || !partition.getWriteLease().isWritable(key.namespaceId())) {
      return failedFuture(new ApiException(Code.ABORTED, "The partition cannot write."));
    }
    return call.get()
        .whenCompleteAsync((_, _) -> {}, partition.getSession().getLoop())
        .exceptionallyCompose(
            failure -> {
              Code code = ApiException.fromFailure(failure).getCode();
              if (code != Code.UNAVAILABLE && code != Code.RESOURCE_EXHAUSTED) {
                return failedFuture(failure);
              }
              Duration nextDelay = RETRY_BACKOFF.getNextDelay(delay);
              return awaitDelay(delay)
                  .thenCompose(_ -> requireEnqueued(message))
                  .thenCompose(_ -> retryCall(message, call, nextDelay));
            });
  }

  /** A child's result withdraws its start, which a late retry must not deliver. */
  private CompletableFuture<Void> requireEnqueued(WorkflowMessage message) {
    return partition
        .readWorkflow(key)
        .thenAccept(
            snapshot -> {
              if (Outbox.findIndex(snapshot.state(), message.getId()) < 0) {
                throw new ApiException(
                    Code.ABORTED, "Message %s has left the outbox.".formatted(message.getId()));
              }
            });
  }

  private CompletableFuture<Boolean> awaitDelay(Duration delay) {
    return Futures.awaitDelay(partition.getSession().getLoop(), delay);
  }

  /** Stops the sender when its last operation has ended, or when any has failed. */
  private void trackOperation(CompletableFuture<Void> operation) {
    operationCount++;
    Futures.handleOrHalt(
        runtime,
        operation.whenCompleteAsync((_, _) -> {}, partition.getSession().getLoop()),
        _ -> {
          operationCount--;
          if (operationCount == 0) {
            stopSender();
          }
        },
        failure -> {
          boolean isUnexpected = ApiException.fromFailure(failure).getCode() == Code.INTERNAL;
          LOGGER
              .atLevel(isUnexpected ? Level.WARN : Level.DEBUG)
              .setCause(failure)
              .log("Sending the outbox of workflow {} failed", key);
          isComplete = false;
          stopSender();
        });
  }

  private void stopSender() {
    if (!isStopped) {
      isStopped = true;
      stopListener.accept(isComplete);
    }
  }

  private record ClaimedOutbox(List<WorkflowMessage> messages, TransitionId tipId) {}
}
