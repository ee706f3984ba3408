package dev.anabranch.server.partition;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.enums.v1.EventType;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Confines an unexpected exception during the staging of a workflow's change to that workflow.
 * Confined to the partition's loop.
 *
 * <p>The staged writes and the listeners' memory are then incomplete, so the session is discarded.
 * The node remembers the workflow until its process ends, and later sessions refuse the changes
 * that would repeat the exception.
 */
public final class WorkflowFailures {
  private static final Logger LOG = LoggerFactory.getLogger(WorkflowFailures.class);

  private final LeaderSession session;
  private final PartitionContext context;
  private final Map<WorkflowKey, String> reasonsByKey;
  private final Set<WorkflowKey> keysToRemove = new HashSet<>();
  private boolean isSessionDiscarded;

  WorkflowFailures(LeaderSession session, PartitionContext context) {
    this.session = session;
    this.context = context;
    this.reasonsByKey = context.getFailureReasons(session.getGroupId());
  }

  /** Returns null unless a change of the workflow has failed on this node. */
  public @Nullable String findReason(WorkflowKey key) {
    return reasonsByKey.isEmpty() ? null : reasonsByKey.get(key);
  }

  /** Like {@link #findReason}, but null once a termination or deletion needs the rebuilt state. */
  public @Nullable String findReasonToSkipRebuild(WorkflowKey key) {
    return keysToRemove.contains(key) ? null : findReason(key);
  }

  /**
   * For the rest of the session, lets the changes that precede a termination or deletion commit.
   */
  void prepareRemoval(WorkflowKey key) {
    keysToRemove.add(key);
  }

  /** Returns the reason of each failed workflow of the namespace, by workflow ID. */
  public Map<String, String> listReasons(String namespaceId) {
    Map<String, String> reasons = new TreeMap<>();
    reasonsByKey.forEach(
        (key, reason) -> {
          if (key.namespaceId().equals(namespaceId)) {
            reasons.put(key.workflowId(), reason);
          }
        });
    return reasons;
  }

  /** Throws if the workflow has failed, unless {@code decision} terminates or deletes its run. */
  void checkDecision(WorkflowKey key, Decision decision) {
    String reason = findReason(key);
    // A control operation first claims the current version.
    if (reason == null
        || (keysToRemove.contains(key)
            && decision.toTransition().getRecordsList().stream()
                .allMatch(TransitionRecord::hasVersionClaimed))) {
      return;
    }
    boolean isTermination =
        Runs.isOpen(decision.getParentState().getRun())
            && decision.getRun().getCloseEvent().getEventType()
                == EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED;
    if (!isTermination && Transitions.getDeletedRunIds(decision.toTransition()).isEmpty()) {
      throw Failures.createQuarantineError(key, reason);
    }
    Futures.handleSuccess(
        session.confirmLeadership(),
        _ -> {
          reasonsByKey.remove(key);
          keysToRemove.remove(key);
        });
  }

  StateListener guardListener(StateListener listener) {
    return (change, writer) -> {
      if (isSessionDiscarded) {
        return;
      }
      try {
        listener.handleStateChange(change, writer);
      } catch (RuntimeException exception) {
        handleListenerFailure(change, exception);
      }
    };
  }

  /** A later exception of the same session can be a consequence of the first. */
  void quarantineWorkflow(WorkflowKey key, RuntimeException exception) {
    if (isSessionDiscarded) {
      return;
    }
    isSessionDiscarded = true;
    LOG.error("Workflow {} is quarantined, because its change has failed", key, exception);
    context.getMetrics().quarantines().increment();
    reasonsByKey.put(key, "a change has failed with " + exception);
    session.reopen();
  }

  /** The removal of a failed workflow commits without the failed listener's remaining work. */
  private void handleListenerFailure(StateChange change, RuntimeException exception) {
    boolean isRemoval =
        change.cause() == StateChange.Cause.DECISION
            || !change.after().hasTipId()
            || keysToRemove.contains(change.key());
    if (findReason(change.key()) == null || !isRemoval) {
      quarantineWorkflow(change.key(), exception);
      return;
    }
    LOG.error("An index has missed the end of workflow {}", change.key(), exception);
    Futures.handleSuccess(session.awaitCommit(), _ -> session.getLoop().execute(session::reopen));
  }
}
