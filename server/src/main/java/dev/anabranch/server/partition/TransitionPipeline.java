package dev.anabranch.server.partition;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.run.HistoryLimit;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.DecisionContext;
import dev.anabranch.engine.state.StateSizeLimit;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.Confirmation;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.namespace.attribute.SearchAttributeTypes;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.server.partition.entry.InputLookup;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.history.SerializedTransition;
import dev.anabranch.server.partition.metrics.SlowStepLog.Stage;
import dev.anabranch.server.partition.metrics.StepPhase;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns a handler's decision into a committed transition.
 *
 * <p>In one loop task: the partition issues an ID, which it does only under the lease (R1); the
 * handler and the hooks decide on the cached state; the transition is staged in the origin log and
 * the tree, and the cached state becomes its fold (R3). Later decisions build on that state without
 * waiting, which is safe because staged writes commit as a prefix and a closed session drops the
 * cache. The result is released after the commit and a second lease check (R1, R4). A result that
 * wrote nothing, an error included, also depends on staged state, so it waits for the same and for
 * a confirmation of leadership.
 */
public final class TransitionPipeline {
  private final LeaderSession session;
  private final PartitionContext context;
  private final ReplicationServices replication;
  private final WriteLease lease;
  private final OperationQueues queues;
  private final WorkflowWriter writer;
  private final WorkflowFailures failures;
  private final List<DecisionHook> hooks = new ArrayList<>();

  TransitionPipeline(
      LeaderSession session,
      PartitionContext context,
      ReplicationServices replication,
      OperationQueues queues,
      WorkflowWriter writer,
      WorkflowFailures failures) {
    this.session = session;
    this.context = context;
    this.replication = replication;
    this.lease = replication.lease();
    this.queues = queues;
    this.writer = writer;
    this.failures = failures;
  }

  void addHook(DecisionHook hook) {
    hooks.add(hook);
  }

  /** See {@link Partition#updateWorkflow}. */
  <R> CompletableFuture<R> updateWorkflow(
      WorkflowKey key, List<String> inputIds, Function<WorkflowTransaction, R> handler) {
    if (!lease.isWritable(key.namespaceId())) {
      return lease
          .awaitWritable(key.namespaceId())
          .thenCompose(_ -> submitUpdate(key, inputIds, handler));
    }
    return submitUpdate(key, inputIds, handler);
  }

  private <R> CompletableFuture<R> submitUpdate(
      WorkflowKey key, List<String> inputIds, Function<WorkflowTransaction, R> handler) {
    long submitNanos = context.getRuntime().getClock().getMonotonicNanos();
    return queues.submitOperation(
        key,
        inputIds,
        (entry, inputs) -> {
          if (!lease.isWritable(key.namespaceId())) {
            return updateWorkflow(key, inputIds, handler);
          }
          context.getStepMetrics().recordStage(Stage.LOAD, key, submitNanos);
          long startNanos = context.getRuntime().getClock().getMonotonicNanos();
          return beginTransaction(
              entry,
              inputs,
              update -> finishUpdate(update, runHandler(entry, update, handler), startNanos));
        });
  }

  private <R> CompletableFuture<R> finishUpdate(
      WorkflowTransaction update, CompletableFuture<R> outcome, long startNanos) {
    CompletableFuture<R> measuredOutcome =
        outcome.thenApply(
            result -> {
              context.getPacingBudget().recordLiveCommit(startNanos);
              context.getStepMetrics().recordStage(Stage.COMMIT, update.getKey(), startNanos);
              return result;
            });
    return update
        .getConfirmationWait()
        .delayOutcome(
            measuredOutcome, update.getDecision(), replication, context.getRuntime().getClock());
  }

  /** Runs one decision now. Call it only from an action of {@link OperationQueues}. */
  public <R> CompletableFuture<R> decide(
      WorkflowEntry entry, InputLookup inputs, Function<WorkflowTransaction, R> handler) {
    return beginTransaction(entry, inputs, update -> runHandler(entry, update, handler));
  }

  private <R> CompletableFuture<R> beginTransaction(
      WorkflowEntry entry,
      InputLookup inputs,
      Function<WorkflowTransaction, CompletableFuture<R>> body) {
    WorkflowTransaction update;
    try {
      update = new WorkflowTransaction(entry, createDecision(entry), inputs, replication);
    } catch (ApiException e) {
      return CompletableFuture.failedFuture(e);
    }
    return body.apply(update);
  }

  private <R> CompletableFuture<R> runHandler(
      WorkflowEntry entry, WorkflowTransaction update, Function<WorkflowTransaction, R> handler) {
    R result;
    try {
      update.salvageSteps();
      boolean awaitsOwnTail = update.awaitsOwnTail();
      result = handler.apply(update);
      if (awaitsOwnTail && update.getDecision().beginsWithClaim()) {
        throw new ApiException(
            Code.UNAVAILABLE,
            "The stranded tail of workflow %s is arriving, and this call would roll back its rest."
                .formatted(entry.getKey().workflowId()));
      }
      update.salvageSteps();
      HistoryLimit.enforceMargin(update.getDecision());
      for (DecisionHook hook : hooks) {
        hook.extendDecision(update);
      }
      ConfirmationWait.claimUnconfirmedTip(update);
      if (update.canRollBackStart()) {
        throw UnknownWorkflows.createError(entry.getKey(), replication.lagWindows());
      }
      if (update.getDecision().hasRecords()) {
        StateSizeLimit.checkStoredSize(update.getDecision());
        if (entry.getElementCount() > StateSizeLimit.MAX_ELEMENT_COUNT) {
          StateSizeLimit.checkElementCount(update.getDecision(), entry::countStateElements);
        }
        // The lease can end while the handler runs. After these checks nothing may fail.
        lease.requireLease(entry.getKey().namespaceId(), getFailoverVersion(update));
        failures.checkDecision(entry.getKey(), update.getDecision());
      }
    } catch (RuntimeException e) {
      ApiException failure = Failures.reportFailure(entry.getKey(), e);
      update.getCommit().completeExceptionally(failure);
      return session
          .confirmLeadership()
          .thenApply(
              _ -> {
                lease.requireLease(entry.getKey().namespaceId(), getFailoverVersion(update));
                throw failure;
              });
    }
    return commitDecision(entry, update, result);
  }

  private Decision createDecision(WorkflowEntry entry) {
    WorkflowKey key = entry.getKey();
    if (entry.isRebuilding()) {
      throw Failures.createQuarantineError(key, entry.getHead().getQuarantineReason());
    }
    TransitionId id = lease.getNextTransitionId(key.namespaceId());
    TransitionId tipId = entry.getTree().getWinningTipId();
    NamespaceRecord namespace = context.getDirectory().findById(key.namespaceId());
    if (namespace == null || TransitionIds.ORDER.compare(tipId, id) >= 0) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "This site cannot confirm that failover version %d is current."
              .formatted(id.getFailoverVersion()));
    }
    return new Decision(
        entry.getState(),
        new DecisionContext(
            key.namespaceId(),
            namespace.getName(),
            key.workflowId(),
            id,
            context.getDirectory().getFormatVersion(),
            context.getWallClockMillis(),
            context.getRuntime().getRandom(),
            WorkflowLimits.DEFAULTS,
            namespace.getSettings(),
            attributes -> SearchAttributeTypes.validateAttributes(namespace, attributes)));
  }

  private <R> CompletableFuture<R> commitDecision(
      WorkflowEntry entry, WorkflowTransaction update, R result) {
    String namespaceId = entry.getKey().namespaceId();
    Decision decision = update.getDecision();
    CompletableFuture<Void> commit;
    if (decision.hasRecords()) {
      var transition =
          SerializedTransition.serializeMessage(createTransition(namespaceId, decision));
      List<RunState> supersededRuns = decision.getSupersededRuns();
      lease.appendTransition(namespaceId, transition);
      writer.appendTransition(
          entry,
          new FoldedTransition(
              transition, decision.getState(), supersededRuns, update.getDeletedRuns()),
          StateChange.Cause.DECISION);
      context.getMetrics().decidedTransitions().increment();
      commit = entry.awaitCommit();
    } else {
      commit = session.confirmLeadership();
    }
    WorkflowSnapshot snapshot = entry.createSnapshot();
    update.endPhase(StepPhase.DECISION);
    Futures.handleOutcome(commit, (_, failure) -> releaseCommit(update, snapshot, failure));
    return update.getCommit().thenApply(_ -> result);
  }

  private void releaseCommit(
      WorkflowTransaction update, WorkflowSnapshot snapshot, @Nullable Throwable failure) {
    update.endPhase(StepPhase.COMMIT);
    if (failure != null) {
      update.getCommit().completeExceptionally(failure);
      return;
    }
    try {
      lease.requireLease(update.getKey().namespaceId(), getFailoverVersion(update));
      update.getCommit().complete(snapshot);
    } catch (RuntimeException e) {
      update.getCommit().completeExceptionally(e);
    }
  }

  private Transition createTransition(String namespaceId, Decision decision) {
    Transition transition = decision.toTransition();
    if (transition.getConfirmation() == Confirmation.CONFIRMATION_AWAITED
        && !replication.confirmations().confirmsControlOperations(namespaceId)) {
      transition = transition.toBuilder().setConfirmation(Confirmation.CONFIRMATION_WAIVED).build();
    }
    if (transition.hasParentId()) {
      return transition;
    }
    TransitionId gcWatermarkId = lease.getGcWatermarks().getGcWatermarkId(namespaceId);
    return TransitionIds.isNone(gcWatermarkId)
        ? transition
        : transition.toBuilder().setGcWatermarkId(gcWatermarkId).build();
  }

  private static long getFailoverVersion(WorkflowTransaction update) {
    return update.getDecision().getContext().transitionId().getFailoverVersion();
  }
}
