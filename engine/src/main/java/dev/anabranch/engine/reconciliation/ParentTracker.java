package dev.anabranch.engine.reconciliation;

import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.reconciliation.ChildLoss;
import dev.anabranch.protocol.reconciliation.ReadStepsRequest;
import dev.anabranch.protocol.reconciliation.StartedChild;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Collects the parents that can retry a chain of one history tree. Such a parent needs no fork: its
 * child's start has rolled back, or its child has failed after such a loss of its own.
 */
final class ParentTracker {
  private final HistoryTree tree;
  private final Branch winner;
  private final @Nullable ChildLoss loss;
  private final Map<String, StartedChild> parentsByStartId = new LinkedHashMap<>();
  private String startId = "";
  private @Nullable StartedChild winningParent;
  private boolean hasInitiatedLostChild;

  ParentTracker(HistoryTree tree, ReadStepsRequest request) {
    this.tree = tree;
    this.winner = tree.getWinningBranch();
    this.loss = request.hasChildLoss() ? request.getChildLoss() : null;
  }

  /** Adds a record of the transition {@code id}. Transitions are added by ascending ID. */
  void addRecord(TransitionId id, TransitionRecord record) {
    HistoryEvent event = record.getEvent();
    if (record.hasRunStarted()) {
      boolean isFirstRun =
          record.getRunStarted().getRunId().equals(record.getRunStarted().getParentMessageId());
      startId =
          isFirstRun || winner.contains(id) ? record.getRunStarted().getParentMessageId() : "";
    } else if (event.hasWorkflowExecutionStartedEventAttributes()) {
      var parent = event.getWorkflowExecutionStartedEventAttributes().getParentWorkflowExecution();
      addStart(id, parent.getWorkflowId());
    } else if (loss != null && winner.contains(id)) {
      hasInitiatedLostChild |= record.getMessageEnqueued().getId().equals(loss.getStartId());
      if (winningParent != null && isFailure(event) && selectsTransition(id)) {
        parentsByStartId.put(winningParent.getChildLoss().getStartId(), winningParent);
      }
    }
  }

  /**
   * Returns false if the request names a lost child, and {@code id} cannot be a reaction to that.
   */
  boolean selectsTransition(TransitionId id) {
    return loss == null
        || (hasInitiatedLostChild
            && id.getFailoverVersion() > loss.getFailoverVersion()
            && winner.contains(id));
  }

  List<StartedChild> listParents() {
    return List.copyOf(parentsByStartId.values());
  }

  private void addStart(TransitionId id, String parentId) {
    if (loss != null) {
      if (winner.contains(id)) {
        winningParent =
            startId.isEmpty() ? null : createParent(parentId, loss.getFailoverVersion());
      }
    } else if (winner.contains(id)) {
      parentsByStartId.remove(startId);
    } else if (!startId.isEmpty()) {
      parentsByStartId.putIfAbsent(startId, createParent(parentId, id.getFailoverVersion()));
    }
  }

  private static boolean isFailure(HistoryEvent event) {
    return event.hasWorkflowExecutionFailedEventAttributes()
        || event.hasWorkflowExecutionTimedOutEventAttributes()
        || event.hasWorkflowExecutionCanceledEventAttributes()
        || event.hasWorkflowExecutionTerminatedEventAttributes();
  }

  private StartedChild createParent(String parentId, long failoverVersion) {
    return StartedChild.newBuilder()
        .setWorkflowId(parentId)
        .setChildLoss(
            ChildLoss.newBuilder().setStartId(startId).setFailoverVersion(failoverVersion))
        .setOccurrences(StepOrigin.createOccurrences(tree, List.of(winner.getTipId())))
        .build();
  }
}
