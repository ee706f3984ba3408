package dev.anabranch.server.multisite.replication;

import dev.anabranch.protocol.replication.BranchPage;
import dev.anabranch.protocol.replication.BranchRequest;
import dev.anabranch.protocol.replication.WorkflowListing;
import dev.anabranch.protocol.replication.WorkflowTailPage;
import dev.anabranch.protocol.replication.WorkflowTailRequest;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.history.SerializedTransition;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The partition's history trees, as replication uses them. Called on the partition's loop. */
public interface TransitionSink {
  int MAX_SNAPSHOT_PAGE_BYTES = 1 << 20;

  /**
   * Starts the reads that {@link #storeReplicatedTransition} will need for {@code transitions},
   * which follow next.
   */
  void prefetchWorkflows(String namespaceId, List<Transition> transitions);

  /**
   * Stages {@code transition} in the session before it returns {@link StoreResult.Stored}, so that
   * it commits atomically with its log entry. Any other result stages nothing of it. A transition
   * that the tree already has counts as stored.
   *
   * @param hasPriority whether a client waits for the transition, which is then not paced
   */
  StoreResult storeReplicatedTransition(
      String namespaceId, SerializedTransition transition, boolean hasPriority);

  /**
   * Reads the next page, of about a megabyte, of all committed transitions of a namespace, losing
   * branches included. Parents precede children. With {@code isIncremental}, it reads only the
   * workflows in the {@link ChangeIndex}.
   */
  CompletableFuture<NamespaceSnapshotPage> readSnapshotPage(
      String namespaceId, SnapshotCursor cursor, boolean isIncremental, int maxBytes);

  /** Counts a read of stored transitions as background work. Returns the pause before the next. */
  Duration chargeRead(int transitionCount);

  /**
   * Removes what the sender of a snapshot has reclaimed. A site that was restored can still have
   * it.
   */
  CompletableFuture<Void> removeUnlistedWorkflows(String namespaceId, WorkflowListing listing);

  /** Reads the next page of one branch. Fails with {@code NOT_FOUND} if a part of it is missing. */
  CompletableFuture<BranchPage> readBranchPage(BranchRequest request);

  /** Reads the next page of a workflow's transitions in one version, for the active site. */
  CompletableFuture<WorkflowTailPage> readWorkflowTail(WorkflowTailRequest request);

  /**
   * Stages the inputs and step outcomes of {@code transitions}, which continue a tail that the tree
   * has in part. Completes with false, and stages nothing, if that tail has not lost.
   */
  CompletableFuture<Boolean> storeFetchedTail(WorkflowKey key, List<Transition> transitions);

  /** Resumes the work that has waited for the last inputs and outcomes of the workflow's tail. */
  void handleCompleteTail(WorkflowKey key);

  /** The outcome of {@link #storeReplicatedTransition}. */
  sealed interface StoreResult {
    record Stored() implements StoreResult {}

    /** The tree lacks the parent (R5). */
    record ParentMissing() implements StoreResult {}

    /** The sink needs a read, or is pacing. The call is repeated when {@code ready} completes. */
    record Deferred(CompletableFuture<?> ready) implements StoreResult {}
  }

  /**
   * One page of a snapshot.
   *
   * @param workflowIds the workflows that have a row in the page
   * @param reclaimedWorkflowIds the changed workflows of an incremental page that have no row
   * @param nextCursor null on the last page
   */
  record NamespaceSnapshotPage(
      List<Transition> transitions,
      List<String> workflowIds,
      List<String> reclaimedWorkflowIds,
      @Nullable SnapshotCursor nextCursor) {}
}
