package dev.anabranch.server.multisite.replication.standby;

import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.multisite.replication.TransitionSink.StoreResult;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.history.SerializedTransition;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Handles the replicated transitions that cannot be applied to the current state. Called on the
 * partition's loop.
 */
public interface ConflictHandler {
  /** Stores a transition whose branch becomes the winner. */
  StoreResult replaceWinner(WorkflowEntry entry, SerializedTransition serialized);

  /** Stores a transition of a losing branch. */
  StoreResult extendLoser(WorkflowEntry entry, SerializedTransition serialized);

  /** See {@code TransitionSink.storeFetchedTail}. {@code transitions} is not empty. */
  boolean tryStoreFetchedTail(WorkflowEntry entry, List<Transition> transitions);

  /** See {@code TransitionSink.handleCompleteTail}. */
  void handleCompleteTail(WorkflowKey key);

  /** Stores a transition that has no valid position in the tree, and quarantines the workflow. */
  StoreResult storeOutsideTree(WorkflowEntry entry, SerializedTransition serialized);

  /** Stores a transition of a snapshot whose sender has freed the transitions before it. */
  StoreResult storePurgeBoundary(WorkflowEntry entry, Transition transition);

  /** Starts the read that {@link #replaceWinner} will need for {@code transition}, if any. */
  CompletableFuture<?> prefetchRolledBackRecords(WorkflowEntry entry, Transition transition);

  /** Blocks the workflow until its state is the fold of the winning branch again. */
  void requireRebuild(WorkflowEntry entry);

  /**
   * Returns whether {@code transition}, which extends the winner, changes the keys of lost steps.
   */
  boolean invalidatesLostSteps(WorkflowEntry entry, Transition transition);

  /** Records that {@code transition} has extended the winning branch of a rebuilding workflow. */
  void trackUnfoldedTransition(WorkflowEntry entry, Transition transition);

  /** Checks a dirty workflow again, because {@code transition} may have done its pending work. */
  void recheckWorkflow(WorkflowEntry entry, Transition transition);

  /** Completes when few dirty workflows are queued. */
  CompletableFuture<Void> awaitShortQueue();
}
