package dev.anabranch.server.leader.outbox;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import dev.anabranch.engine.child.ChildModes;
import dev.anabranch.engine.child.DetachedChildren;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.outbox.DeliverMessageRequest;
import dev.anabranch.protocol.outbox.DeliverMessageResponse;
import dev.anabranch.protocol.transition.ChildDetached;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Applies the termination of an orphan, or a stored command for a suspended chain, at the leader of
 * its target's partition. Each step can be repeated, and the sender repeats all until the last is
 * confirmed.
 */
final class ChildModeDelivery {
  private static final Duration STRANDED_CHILD_TIMEOUT = Duration.ofSeconds(1);
  private static final int CHILD_PAGE_SIZE = 256;
  private static final Duration MAX_PAGE_DELAY = Duration.ofMillis(40);

  private final Partition partition;
  private final long failoverVersion;
  private final WorkflowMessage command;
  private final String startId;
  private final WorkflowKey key;

  ChildModeDelivery(Partition partition, DeliverMessageRequest request) {
    this.partition = partition;
    this.failoverVersion = request.getFailoverVersion();
    this.command = request.getMessage();
    this.startId = command.getChildMessageId();
    this.key = new WorkflowKey(request.getNamespaceId(), command.getTarget().getWorkflowId());
  }

  /** A stranded orphan dispatches its tasks when it arrives, so the call is a long poll. */
  CompletableFuture<DeliverMessageResponse> deliverCommand() {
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
    return partition
        .updateWorkflow(key, ChildModes.listInputIds(startId), this::applyCommand)
        .thenCompose(
            response ->
                response.map(CompletableFuture::completedFuture).orElseGet(this::completeCommand));
  }

  /** Returns the response if the branch does not have the chain. */
  private Optional<DeliverMessageResponse> applyCommand(WorkflowTransaction update) {
    Decision decision = update.getDecision();
    OutboxSender.requireVersion(decision, failoverVersion);
    // The descendants of a closed orphan must not run until the lost sites return.
    update.permitRollbackOfStart();
    if (ChildModes.receiveCommand(decision, command, update::findInput)) {
      decision.claimVersion();
      return Optional.empty();
    }
    return Optional.of(
        update.canTailWin()
            ? MessageDelivery.DEFERRAL
            : DeliverMessageResponse.getDefaultInstance());
  }

  private CompletableFuture<DeliverMessageResponse> completeCommand() {
    CompletableFuture<TransitionId> tipId =
        partition.readWorkflow(key).thenCompose(this::forwardToDetachedChildren);
    if (ChildModes.terminatesOrphan(command)) {
      tipId =
          tipId
              .thenCompose(
                  _ ->
                      updateTarget(
                          decision -> DetachedChildren.completeTermination(decision, startId)))
              .thenCompose(
                  new OrphanRecovery(partition, key, command, failoverVersion)::recoverInputs);
    }
    return tipId.thenApply(
        id -> DeliverMessageResponse.newBuilder().setEffectId(id).setUnreplicatedId(id).build());
  }

  private CompletableFuture<TransitionId> forwardToDetachedChildren(WorkflowSnapshot snapshot) {
    TransitionId tipId = snapshot.state().getTipId();
    return DetachedChildren.isTerminationComplete(snapshot.state(), startId)
        ? completedFuture(tipId)
        : partition
            .readRows(key, rows -> rows.readDetachedChildren(startId, snapshot.getBranch()))
            .thenCompose(children -> forwardInPages(children, tipId));
  }

  /** Newest first: the command for a replaced chain can delay later ones to its workflow ID. */
  private CompletableFuture<TransitionId> forwardInPages(
      List<ChildDetached> children, TransitionId tipId) {
    CompletableFuture<TransitionId> result = completedFuture(tipId);
    for (List<ChildDetached> page : Lists.partition(children.reversed(), CHILD_PAGE_SIZE)) {
      result =
          result
              .thenCompose(_ -> partition.getPacer().acquirePermit(page.size(), MAX_PAGE_DELAY))
              .thenCompose(
                  _ ->
                      updateTarget(
                          decision -> DetachedChildren.forwardCommand(decision, command, page)));
    }
    return result;
  }

  private CompletableFuture<TransitionId> updateTarget(Consumer<Decision> handler) {
    return partition.updateWorkflow(
        key,
        update -> {
          Decision decision = update.getDecision();
          OutboxSender.requireVersion(decision, failoverVersion);
          handler.accept(decision);
          return decision.getState().getTipId();
        });
  }
}
